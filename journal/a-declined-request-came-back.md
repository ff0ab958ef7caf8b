# A declined request came back after a restart

**Found by** a tester, a model. Bob declined a request for direct messages. Once Ada's node had restarted, her next message asked and notified him again. An edit also asked one who had left.

**Cause.** The repeat [was meant to have the first one's id](a-direct-message-asks-again.md). But `direct` uses a random salt, and the id also covers her name and her node.

**Fix.** Half of the salt names the series, and the other half is zero in a repeat. An account is not shown a repeat of a series that it has answered. That is worked out as it is listed, so it holds in whatever order a sibling reads the inbox and the backup. Edits and reactions ask nobody.

**Cost.** A request that `direct` sent under 0.5.0 can come back once.

**Tests.** `declined_request_returns`, and `joining::a_declined_request_returns_only…`, with a rename and a second node.

**Not chosen.** Saving that the request was sent would miss siblings and restores.
