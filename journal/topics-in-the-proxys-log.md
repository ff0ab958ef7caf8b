# Topics in the proxy's log

**Found by** the outside check of 4ed7657.

**How it showed.** While the node was down, the packaged nginx wrote each request's path to its error log. A private topic's name is its key.

**Fix.** Both logs are off for the whole server, since nginx quotes the request at every level and some errors come before a location is chosen.

**Test.** `the_packaged_proxy_logs_no_path` reads the file; it does not run nginx. **Cost.** That server's errors are not logged.
