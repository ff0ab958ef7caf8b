# A hook refused raw line breaks (N106)

**Found by** a tester, a model.

**How it showed.** A script put a command's output between the quotes of its JSON, and got `400`.

**Cause.** The body had to be strict JSON.

**Fix.** Control characters inside a string are escaped before the body is parsed. Another tester found two more of the kind: a byte-order mark is now skipped, and half of an emoji's escapes becomes U+FFFD.

**Tests.** `hook_refuses_line_breaks`, `a_string_may_hold_raw_line_breaks`.

**Cost.** One copy of the body.
