# A file takes as many pieces at once as its line carries

**First found by** the tester `clients`, a model (N87).

**How it showed.** At 0.5 Mbit/s the command line could neither upload nor download 1.5 MB.

**Cause.** It had 16 pieces under way whatever the line, and each call had 12 s in all. So all 16 ran out of time together, again and again.

**Fix.** As in Python and TypeScript, it starts with one piece, and adds one while they are quick. The 12 s of an answer's body now count from its last bytes.

**Tests.** The script `command_line_stalls_on_slow_line`.

**Cost and limits.** A file takes four round trips to reach 16 pieces at once. A request must still leave within 12 s, so an upload needs about 60 kbit/s.
