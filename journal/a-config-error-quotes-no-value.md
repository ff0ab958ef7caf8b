# A config's error quotes no value

**Found by** a tester, a model, following the manual.

**How it showed.** A token of digits without quotes, or a blocked topic without brackets, was in the log.

**Cause.** The parser's message for a wrong type has the value.

**Fix.** The message gives the line and what was expected.

**Tests.** `config_error_logs_secret`.

**Cost.** None.
