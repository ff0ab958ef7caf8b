# Pages past a WebSocket message

**Found by** the outside check of 4ed7657.

**How it showed.** A page of 50 large messages came as one WebSocket message of 3 MB, where 1 MiB is documented. A client that holds the node to that was cut off.

**Fix.** A socket asks the core for shorter pages, but the core's limit is loose and JSON can be six times the payload. So the gateway also cuts the page by its encoded length, and gives it the cursor of the cut and `more`.

**Test.** `a_page_is_cut_to_fit_a_websocket_message_and_its_cursors_lead_on`. **Cost.** What is cut off has been read, and counts in the quota.
