# Repair took the room for a chapter's pointer

**How it showed.** A change in the size of a note shifted the losses of `a_node_that_finds_the_home_full_looks_up_the_chapter`, and it refused all of its last 100 publishes. Nineteen other seeds passed.

**Cause.** Copies and pointers shared the last twentieth of the log. Repair had filled four keepers of the home to within 5 kB of their cap, and one to within 422 bytes. That a pointer was then refused was inferred, and not traced.

**Fix.** Copies stop at 127/128 of `store.max_bytes`. **Test.** `copies_leave_room_for_a_pointer`.
