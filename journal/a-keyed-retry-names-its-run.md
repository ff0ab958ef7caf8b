# A retry with a key names the run of its first try

**Problem.** A key does not say that it is a retry. So once the data folder was lost or restored, the Python client's retry was a second message, where [a numbered one](memory-vouches-for-a-run.md) is refused.

| option, all but the last on paper | verdict |
|---|---|
| The retry gives its age | A retry that is slower than the node's restart looks younger than the restart. |
| It only says that it is a retry, and a node that has just started refuses those it does not know | A starting node's own `503` leaves a try in doubt, so nearly every publish across a reboot would be refused. |
| The client asks for the run before its first publish | A round trip more for each script. |
| **Each answer to a publish names the run, and a retry names the last that it knew** | Chosen. It is the check that numbers have. |

A client that has had no answer names run 0. The node vouches for that once one run has lasted ten minutes, and for as long as its log stays whole.

**Cost.** A header of about 35 bytes in each answer. And a refusal in vain: a publish is `Unconfirmed` if its first try died unanswered on the way, as at a proxy, and the node then came back after a restart of its machine or container.
So is a client's very first publish that dies so, in the ten minutes after such a start. Other programs get the check only if they send the header.

**Tests.** `a_retry_with_a_key_is_refused_once_the_log_of_its_first_try_is_lost`, and Python's `…lost_with_the_nodes_keys_is_stored_once`.
