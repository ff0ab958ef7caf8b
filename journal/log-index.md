# An index that fits 34 million messages into a few megabytes

**Problem.** A full store holds 34 million messages over 100,000 topics in 128 MiB, which is under
4 bytes a message. It must page any topic cold within 50 ms, list a span of the ring for repair,
and take 600,000 appends a second. An earlier trial had ruled out general engines: synced in groups
of 1,024, a plain log did over 1.3 million records a CPU-second, fjall 163,000 and redb 37,000.

These options were reasoned about, not built:

| option | why not |
|---|---|
| each record points to its topic's previous one | pages only backwards, in order of arrival and not of key; one damaged record cuts the chain |
| a file for each topic | a batch needs a sync for each topic in it |
| a directory of topics in memory for each segment | about 50,000 topics in each of 200 segments: 240 MB at 24 bytes each |
| that directory on disk | two reads in a row for each segment |
| merging segments, as an LSM tree does | sparse topics would page faster, but every byte is written several times, and expiry is no longer one unlink |
| mapping the files | mapped pages count as resident, and a bad sector kills the process |

**Choice.** One sorted array of 64-byte rows for each segment. Memory holds the first key of each
block of 128 rows and a Bloom filter of topics, so a lookup is one read, and a segment without the
topic costs none. The price is 17% more disk than the frames alone, and up to 50 index reads for a
page of a sparse topic: 571 µs warm, against 83 µs for the longest topic. The other figures are in
`docs/internals/storage.md`.

**A wrong guess: keeping the active index sorted.** Messages arrive nearly in order, so I expected
an insertion from the end of the topic's list to be free, and the same search to find duplicates.
But at the peak, 50 ms of transit puts a hot topic's message thousands of places from the end, and
each step of the search was a cache miss on a row. Searching and inserting took about a fifth of
the profile, and an append cost 2.7 µs of CPU. Now an append only pushes, and asks a Bloom filter of
ids about duplicates. A topic is sorted when it is read or sealed. That gave 1.55 to 1.95 µs under
the same load, and 1.4 µs in later runs.

**The aim of 0.6 µs is missed.** All told, a message costs 1.2 to 1.6 µs on a machine with more
runnable threads than cores. About 40% is in the kernel, most of all in clearing fresh pages for the
cache. `dd` pays 0.33 µs for the same bytes, or 0.16 µs with direct IO. Direct IO was not built: it
needs aligned tails rewritten at each commit, and a cache of our own for the newest pages, which
are the most read. The next largest costs are the filter's lookups and the growth of each topic's list.

**Summaries.** Fellow keepers keep asking for the count and sum of a span's ids by bucket of time.
Counting rows would read 2 GB of index for the whole history, just when a restart should be quick.
So each index file saves tallies for groups of 1,024 rows, and only the groups at a span's two ends
are read: 100 ms for a span, cold. Each segment's result is then cached. A tally carries the range
of times that it covers, so one rule handles both an unaligned question and expiry: use it if it is
wholly inside, skip it if wholly outside, and otherwise count that segment's rows.

**Later arrivals.** A message that arrives again gets a frame without its record. Writing the record
twice would be simpler to read, but summaries must count it once. If only the counted copy were
damaged, the message would be present in pages and absent from summaries, and repair would copy it
for ever without effect.
