# Journal

Each file records one decision: the problem, the options with their numbers, what failed, and the wrong guesses.
An entry describes the code of its day, so its figures and details may have changed since. [The manual](../README.md#documentation) describes today's.

This index lists the decisions that still stand, by subject, with each subject's main ones first. [Superseded entries](#superseded) come last.

## Shape of the system

- [The main number is the p99 from publish to acknowledgement](job-and-target.md)
- [What a review on paper changed in the first design](first-design-review.md)
- [What one took out of the second, numbered messages among it](second-design-review.md)
- [Links deliver frames in any order, and origin and relay share one path](core-boundary.md)
- [Each part of the core owns its state](parts-of-the-core.md)
- [Users, sessions, the chat and IRC are crates of their own](a-house-for-the-chat.md)
- [The chat's engine has parts, and is told the time and the network](parts-of-the-chat.md)
- [Frames only grow at the end, so each release links to the one before](a-wire-that-can-grow.md)
- [A table of open calls sees that each is answered](open-calls.md)
- [The release build is quick, and packages use a slower profile](quick-builds.md)
- [15e1cbd8 is 0.5.0, and peers of 0.4.0 are turned away](0.5.0-is-pinned-and-0.4.0-is-turned-away.md)

## Links and routing

- [Two hops on many silent links, and not three on few](two-hops.md)
- [The hop next to the keepers turns to a spare](the-relay-turns-to-a-spare.md)
- [A publish asks three keepers, not four](copies-and-reads.md)
- [Proofs go straight to the origin, and where the packets go](proofs-go-straight-to-the-origin.md)
- [Publishes with the same keepers share a request](bundles.md)
- [Entries are tested before a user needs them](vetting-entries.md)
- [Nearby stores keep a node's list of partners](found-after-a-start.md)
- [Partners with a checkpoint are dialed outside the budget](an-old-disk-among-the-dead.md)
- [A lost neighbour gets knocks, and is dialed once it answers](knock-before-redialing.md)
- [A node makes links only as fast as its CPU allows](links-at-the-cpus-pace.md)
- [Silence ends a generation, and a node that is cut off spares its links](silence-ends-a-generation.md)
- [Ways in which a node could go unreached](who-gets-through.md)
- [Other stores test a store's address, and a change moves no data](addresses-that-change.md)
- [Fellows that cannot dial each other link through a third](tunnels.md)
- [A frame is taken only if it still fits once relayed](frames-that-grow.md)

## Transport

- [Datagrams of our own, in which the answer is the acknowledgement](datagrams.md)
- [One thread runs the links and the core; decided under QUIC](event-loop.md)
- [The window ignores scattered loss](congestion-control.md)
- [A publish's packets are sent twice](loss-recovery.md)
- [On a full line, a small packet follows in place of a copy](a-full-line.md)
- [Deliveries wait for company, and a busy node rests between turns](packets-and-wake-ups.md)
- [A stream's next packet shows a loss, so acknowledgements can wait](who-shows-a-loss.md)
- [Timeouts grow with the backlog that a peer states](lateness-makes-no-work.md)
- [A saturated network must not drop its links](saturated-machines.md)
- [A machine that drops packets backs off on all its links](a-machine-that-drops-packets.md)
- [Each family has one voice in how late a node thinks it is](one-slow-peer.md)
- [The handshake finds a link's packet size](a-narrow-loopback.md)
- [A capped uplink uses no large packets](a-small-uplink-on-loopback.md)
- [Jitter is no queue](jitter-is-no-queue.md)

## Overload

- [What a fault costs the others, on real processes](what-a-fault-costs-the-others.md)
- [Work is shed by class, with no estimate of capacity](shedding-load.md)
- [Work is refused where it starts](admission-at-the-origin.md)
- [One window, one grant of credit and one budget for retries](one-window-one-budget.md)
- [A strained gate still passes light and usual loads](slow-is-not-overloaded.md)
- [A gate hears of requests that are late in a queue](many-light-origins.md)
- [Streams that start or move in crowds can keep a network overloaded](an-overload-that-feeds-itself.md)
- [Hot work has a queue of its own](hot-lanes.md)
- [Short queues on a shared core are no overload](short-queues-and-floods.md)
- [Reads and relayed work go by class too](creditors-behind-others.md)
- [Classes hold on every hop, and on a slow line](classes-on-every-hop.md)
- [What keeps machines behind after a burst](after-a-burst.md)
- [A refusal names whose trouble it is](whose-refusal-it-is.md)
- [A node that signs and serves takes no hold for a debt](a-hold-taken-for-a-debt.md)

## The ledger

- [Custodians keep copies of checkpoints](checkpoints-have-custodians.md)
- [Honest debt never balances, so it is forgiven](honest-debt.md)
- [The two ends sign in turn, and save before they sign](checkpoint-exchange.md)
- [An unanswered proposal is saved and made again](a-signature-lost-with-its-disk.md)
- [Quiet links sign and probe rarely](quiet-accounts.md)
- [Limits grow only with traffic that was repaid or forgiven](growing-limits.md)
- [A peer that never signs gets one window, however it reconnects](unsigned-window.md)
- [A crash is not held against a signer](crashes-held-against-a-signer.md)
- [A peer is judged by seconds, and not by requests](ratio-check.md)
- [A suspect is held early and blamed late](holding-and-blaming.md)
- [A relay is not blamed for keepers that it cannot reach](blaming-a-severed-relay.md)
- [An honest relay can always serve](an-honest-relay-can-always-serve.md)
- [Agreement waits for no window, no slowness and no busy callee](agreement-waits-for-nothing.md)
- [Every refusal has a cause, and a gap costs what its live messages would](every-refusal-has-a-cause.md)
- [Opening credit cannot be collected by touring the network](opening-allowances.md)
- [Probes let a peer without credit earn some](earning-standing.md)
- [A new member gets such a probe from the start](a-new-member-on-a-long-link.md)
- [One neighbour's word does not make a 429](whose-debt.md)
- [The smallest debts of strangers are forgotten first](stranger-debts.md)
- [What subscribers that withhold receipts cost a relay](withheld-receipts.md)
- [A fork outweighed a signed checkpoint](a-fork-outweighed-a-checkpoint.md)

## Allowances and quotas

- [An operator may use a multiple of what is free](allowances.md)
- [An origin pays only for work behind its own lock](charging-the-named-origin.md)
- [The disk is charged for what an append added](retries-charged-as-new.md)
- [Upkeep has its own limits, and closes no budget](unpaid-traffic.md)
- [Use lapses by the monotonic clock](use-dated-by-a-wrong-clock.md)
- [What fairness does not stop, and why](what-fairness-does-not-stop.md)
- [A user may use less than is left of the node's allowance](user-quotas.md)
- [That rule holds for each store's part too](a-users-part-of-each-store.md)
- [It also holds for the node's own traffic](one-user-spent-the-nodes-traffic.md)
- [The estimate of an allowance follows the keepers' rules](an-estimate-too-high.md)
- [A quota counts each live copy that is sent](what-counts-in-a-quota.md)
- [A failed publish counts if a keeper may hold it](failed-publishes-in-no-part.md)
- [Blocked live messages count for nothing](blocked-messages-in-a-quota.md)

## Membership

- [An invitation is a range of serial numbers](serial-numbers.md)
- [Nodes announce a version of the directory, and pull from one neighbour](directory-gossip.md)
- [A newcomer gets the directory in packs](a-first-directory-in-packs.md)
- [The directory's digests are salted](colliding-digests.md)
- [A bootstrap node refers a crowd to its neighbours](one-address.md)
- [Only the first node begins a directory, once](founding-once.md)
- [Stores choose their place on the ring](ring-balance.md)
- [A large store takes more places](stores-of-different-sizes.md)
- [A group's homes are under two founders](homes-under-two-founders.md)
- [A revocation removes stores, and does not only bar new ones](revoking.md)
- [A revocation names the invitation's key](revoking-by-key.md)
- [A revocation is confirmed only once it is on disk](a-revocation-that-was-lost.md)
- [Nearby stores endorse a vote, so that it outlasts its voters](evictions-that-last.md)
- [A store is voted out only if no span needs it](votes-that-widened-an-outage.md)
- [All other stores but one can carry a vote](two-dead-among-few-operators.md)
- [A successor takes the serial of a store that has a vote against it](a-replacement-among-three.md)
- [A store that keeps relisting is barred](restless-stores.md)

## Catching up

- [A ready keeper holds each message, or has seen three others hold it](when-a-store-may-answer.md)
- [Numbered lives and fences take the place of leases](lives-and-fences.md)
- [A crash is only a pause](a-third-keeper-fails.md)
- [So is a clean stop](a-stop-is-a-pause.md)
- [The resume note must outlive the service](the-unit-lost-the-note.md)
- [A confirmed disk counts as a source in a changed group](clean-stops-beside-a-dead-store.md)
- [Stores that were all stopped serve within a second](all-stopped-at-once.md)
- [A store that has lost data hears all its fellows](a-liar-beside-a-lost-disk.md)
- [Fellows must save a fenced store's return](a-fenced-store-returns.md)
- [One fellow's word gives up only one keeper](one-word-gives-up-one.md)
- [A store that cannot save counts as silent](sick-disks.md)
- [Which waits are forced when a tenth of the stores are down](a-tenth-down.md)
- [Keepers share one arrival clock](shared-arrival-clock.md)
- [Nobody can use that clock up](using-the-clock-up.md)
- [That clock allows for keepers that were suspended](keepers-that-slept.md)

## Changes of group

- [Keepers copy first, and the group switches afterwards](copy-first.md)
- [Silence never stands for a fence](two-sides.md)
- [A generation number orders the groups of a span](generations.md)
- [A store has handed over once three keepers have merged from it](merging-before-handover.md)
- [It then says so in the directory](waiting-for-a-store-that-had-left.md)
- [Only a store that leaves or is revoked can say that](handed-over-before-it-joined.md)
- [Stores that retire together leave in turn](stores-that-leave-together.md)
- [A store remembers which group took each span](heirs.md)
- [Three stores that once kept a span together are believed](forebears.md)
- [The directory is not a list of all stores that ever were](two-keys-on-one-serial.md)
- [What stores acknowledged apart is new to readers](a-stream-at-a-meeting.md)
- [Revoked stores are merged from too](revoked-stores-with-the-last-copy.md)
- [That holds even if a successor has their serial](revoked-and-unlisted.md)
- [A catch-up goes on without a slow revoked store](a-revoked-store-that-trickled.md)
- [New stores wait for those that left without handing over](every-store-revoked.md)
- [At an upgrade, revoked keepers count as lost disks](upgrading-without-revoked-stores.md)
- [How stores are added to full ones](adding-to-full-stores.md)
- [Full keepers give answers that count only if all answer](revoked-from-a-full-group.md)
- [A full store looks again after a give-up](given-up-after-a-full-store-looked.md)

## Repair

- [Keepers find a difference by sums over ever finer times](comparing-logs.md)
- [One fellow watches each store, and logs are compared rarely](quiet-stores.md)
- [Sources are asked by their speed](sources-by-their-speed.md)
- [A busy source sends a fetch back](slow-sources.md)
- [A merge that passes messages over remembers nothing](passed-over-for-good.md)
- [Three ways in which a copy was lost](missing-copies.md)
- [Keepers record whether readers must have met a message](settled-copies.md)
- [A copy is dated by its latest arrival](a-retry-dated-by-its-first-try.md)

## The log, expiry and audits

- [The log's end is noted beside it](the-logs-end-is-noted-beside-it.md)
- [Each segment has a sorted index, and memory holds little of it](log-index.md)
- [What a lone append and a lone read cost](lone-appends-and-reads.md)
- [An index names the stretches of time that it covers](a-refill-that-slowed-down.md)
- [Messages with one time are bisected too](many-messages-with-one-time.md)
- [A torn tail is told from damage](log-damage.md)
- [Any new damage counts as a loss](damage-that-hid-damage.md)
- [Segments have secret numbers, so no sender can forge a frame](planted-frames.md)
- [A failed sync is no damage](a-failed-sync-is-no-damage.md)
- [A state file that was never used is made anew](a-state-file-half-made.md)
- [Another node's folder stops the start](another-stores-folder.md)
- [A damaged label counts as missing](a-damaged-label.md)
- [An older release refuses newer data](older-releases-erase.md)
- [Expiry goes by counted time, and by a vote](counted-time.md)
- [What counts as expired falls with the count](a-count-that-began-too-high.md)
- [How a new store dates messages among wrong clocks](a-new-store-among-wild-clocks.md)
- [A new disk takes its fellows' count](new-disks-that-outvoted-the-count.md)
- [An unheard fellow sides with the longest retention](a-join-that-ended-a-long-retention.md)
- [A late retry is dated anew](a-retry-expired-by-its-first-try.md)
- [A longer retention makes no expired message live again](expired-messages-that-came-back.md)
- [Fellows audit messages of every age](audits-at-every-age.md)
- [Whoever counts as a holder is audited](who-is-inspected.md)
- [An audit goes by the retention that all fellows owe](audits-among-different-retentions.md)

## Messages and signatures

- [The origin signs each message](signed-messages.md)
- [Single and batched checks accept the same signatures](one-rule-for-signatures.md)
- [Signatures of keys that a node has met are checked faster](half-the-doublings.md)
- [Spare cores open pages, once those are many](pages-on-spare-cores.md)
- [At the peak, wake-ups and cache misses cost more than the work](peak-rate.md)

## Pages and cursors

- [Keepers disown the marks of stores that served apart](keepers-disown-foreign-marks.md)
- [A cursor is a key and a mark for each keeper](cursors.md)
- [A late message counts once for each keeper, so wrong clocks cause no repeats](old-repeats-beside-wrong-clocks.md)
- [No one keeper's word hides a message](one-liar.md)
- [What one liar still hid](what-one-liar-still-hid.md)
- [A whole page needs all keepers but one](reading-four-keepers.md)
- [An incomplete page counts as nothing read](cursors-of-incomplete-pages.md)
- [A page that brings its reader nowhere is refused](pages-that-made-no-progress.md)
- [Further ways in which readers asked without end](pages-that-go-in-circles.md)
- [A reader must get through its late messages](laps-that-never-ended.md)
- [A reader of a backlog prefers a sound home to a spare](a-backlog-on-one-homes-word.md)
- [The search for late arrivals counts messages](a-cursor-at-a-heal.md)
- [A page usually takes one round](a-page-in-one-round.md)
- [A page of a megabyte takes two](large-pages.md)
- [A page waits longer for keepers on a long line](a-second-is-short-on-a-long-line.md)
- [Requests must not be refused beside enough sound keepers](refusals-beside-sound-keepers.md)
- [A keeper whose answer was dropped is asked again](a-page-refused-as-its-keeper-returned.md)
- [A refusal says when a partial page would do](unreachable-beside-three-keepers.md)
- [A partial page asks stale keepers again](a-partial-page-that-dropped-its-answers.md)
- [It waits for keepers that are catching up](a-partial-page-from-one-spare.md)
- [It reads once more before it settles for a minority](a-partial-page-asks-a-minority-twice.md)
- [Keepers note what has expired in each topic](notes-of-expiry.md)
- [Stores tell each other how far they have expired](expiry-that-new-stores-missed.md)
- [The clock is read for expiry only while a span is ready](a-clock-read-too-soon.md)
- [A cursor from the start of history is told of expiry too](a-cursor-from-the-start-of-history.md)
- [A quiet topic's listener gets a fresh cursor](expired-on-a-quiet-topic.md)

## Streams

- [A stream has one feed, which the subscriber checks](one-feed.md)
- [Keepers ring for watchers](watchers-and-bells.md)
- [A quiet topic has a watcher and no feed](a-quiet-topic-has-no-feed.md)
- [A feed as only a cache: built, and slower on real processes](a-feed-is-only-a-cache.md)
- [Tips expose a root that keeps quiet](a-root-that-keeps-quiet.md)
- [Only evidence or a fixed budget may add work](streams-and-lateness.md)
- [A crowd spreads over a tree, and entries tell of a dead source](crowds-and-dead-sources.md)
- [A new source fills a moved stream's gap](a-source-fills-the-gap.md)
- [A source dials a subscriber that it has lost](calling-subscribers-back.md)
- [A subscriber that may have missed tips tests its path](a-source-and-its-entry-that-failed-together.md)
- [A keeper that is asked as the root stops waiting for a source](a-search-that-led-back.md)
- [No store holds a message back for a batch](what-a-delivery-costs.md)
- [A stream says when it is held up](stream-notices.md)
- [A stream gives a message once, or ends](one-stream-once.md)
- [A stream remembers for eleven minutes, and archives the rest](a-late-retry.md)
- [A retry goes to users who joined since the first try](a-retry-for-late-joiners.md)
- [A stream's start names the messages that just went by](a-message-that-went-by.md)
- [A wrong clock gives a new stream no old messages](a-fresh-stream-beside-a-wrong-clock.md)
- [Nor do keepers that restart](a-new-stream-that-looks-back.md)
- [Nor do keepers that were down when it began](an-outage-that-came-again.md)
- [A reader that is far behind reads many stretches at once](catching-up.md)
- [Resumed subscriptions share streams and reads](resuming-in-crowds.md)
- [A fellow can open only so many feeds](feeds-without-end.md)
- [A relay keeps a reserve of streams for light users](a-relays-table-of-streams.md)

## Chapters

- [Chapters are leases, so nobody has to agree on them](chapters.md)
- [Repair leaves room for pointers](room-for-a-pointer.md)
- [What one keeper's false pointers can do](false-pointers.md)
- [A closed chapter refuses publishes, and carrying stays](a-closed-chapter-refuses.md)
- [Only complete pages move a reading of the contents on](forgotten-chapters.md)
- [A cursor says by when all chapters were read whole](unsure-contents.md)
- [A cursor remembers that it skipped a chapter](a-chapter-passed-and-expired.md)
- [A stream is interrupted while a chapter is out of reach](live-beside-a-far-chapter.md)
- [A failed publish is carried home unless three keepers had it in time](two-timely-copies.md)

## Retries and order

- [The reading node holds a sender until it has proof](the-reader-holds-a-sender.md)
- [A cursor names the held messages that it has passed](a-cursor-names-what-it-has-passed.md)
- [The origin says what has failed, and reads for order have a budget](the-origin-says-what-has-failed.md)
- [The root keeps time for its crowd: a silent source is left, and order needs no read](the-root-keeps-time.md)
- [A retry is the same message](idempotency.md)
- [One connection's publishes leave in order](keyed-publishes-in-order.md)
- [A key is bound to its payload](two-payloads-on-one-key.md)
- [Keys belong to a token, and not to a name](keys-of-an-old-name.md)
- [The time of the first signature is kept in two places](a-retry-after-a-restore.md)
- [Old keys that cannot be deleted stop no start](old-keys-on-a-read-only-disk.md)
- [The wall clock only names times, and ages use the monotonic one](a-stepped-clock-at-the-gateway.md)
- [A node stamps after the latest message that it has shown](a-reply-before-its-question.md)
- [A refusal says if the try never left the node](a-try-that-never-left.md)
- [The node stamps, clients number their publishes, and no try is called void](the-node-stamps.md)
- [Only memory vouches that a publish never came](memory-vouches-for-a-run.md)
- [A retry with a key names the run of its first try](a-keyed-retry-names-its-run.md)
- [A new stream heeds a retry's mark](a-new-stream-heeds-the-mark.md)
- [A client moves to the sibling that answers](a-client-moves-to-who-answers.md)
- [A hold for a sender's predecessor was built, and taken back](the-reader-holds-a-sender.md)
- [A cursor speaks for one try of a message](a-cursor-speaks-for-one-try.md)
- [Each sender has one line in each topic](one-line-for-each-sender.md)
- [A stream remembers which try it has had](a-stream-remembers-which-try.md)
- [Every newcomer reads](every-newcomer-reads.md)
- [A plain retry was a second message once its key was lost](lost-keys-are-sought-in-history.md)
- [Three tests failed on a busy machine](three-tests-that-load-failed.md)

## The gateway

- [Each connection has one mailbox, and requests move in batches](gateway-batching.md)
- [Each user's memory is bounded](one-user-cannot-kill-a-node.md)
- [Buffers and resumed streams count in it too](memory-that-nobody-counted.md)
- [A page's turn and memory are freed together](a-page-that-kept-its-turn.md)
- [A page is cut to fit a WebSocket message](pages-past-a-websocket-message.md)
- [What a connected user costs](what-a-user-costs.md)
- [What each interface costs, and how a hot topic's readers share work](every-way-in.md)
- [Each request checks that its token still holds](revoked-tokens-that-still-acted.md)
- [A revoked user is shut out before the save](a-revocation-behind-a-hung-save.md)
- [Users are records of one log, which the network has too](the-users-log.md)
- [Several nodes serve the same users](siblings.md)
- [A retry through a sibling is one message](a-retry-through-a-sibling.md)
- [A user's first account has a random seed, which a move erases](a-seed-for-each-user.md)
- [The node orders certificates, and metrics have their own token](certificates-and-metrics.md)
- [No token fetches the siblings' secret](no-token-fetches-the-secret.md)
- [No date stops a renewal, and the machine tells a copy's age](no-date-stops-a-renewal.md)
- [Handovers stay in the network, and no node is confirmed deaf](handovers-stay-in-the-network.md)
- [A change of users succeeds only once the network has it](a-change-of-users-waits-for-the-network.md)
- [A disk that is rolled back keeps its files' dates](a-rolled-back-disk-keeps-its-dates.md)

## Clients

- [A message that may be stored never gets a new stamp](a-lapsed-stamp.md)
- [A step of the node's clock greets every client](a-step-forward-and-idle-connections.md)
- [Clients drop repeats of a topic's last minute](repeats-past-the-clients-memory.md)
- [A resume has no deadline of its own](resumes-that-wait-their-turn.md)
- [A resume goes on when its caller stops waiting](a-cancelled-resume.md)
- [The Python client speaks HTTP, and the npm package builds the page's own source](clients-as-packages.md)
- [Four smaller wrong answers in the clients](four-leads-in-the-clients.md)
- [Only a node's answer is final, and a file is named once it is whole](proxies-and-half-files.md)
- [One rule for moving among siblings](one-rule-for-moving.md)

## Rooms

- [A failed read of `rooms.db` is no damage, and a damaged file is kept](a-failed-read-is-no-damage.md)
- [Expired and retracted text leaves `rooms.db`](deleted-text-leaves-the-disk.md)
- [Rooms' records have a copy beside the config](room-records-are-backed-up.md)
- [A file must fit in its sender's quota](a-file-must-fit-its-quota.md)
- [A move erases the key on the old node](a-move-erases-the-key.md)
- [An undated export says what it had](what-an-undated-export-had.md)
- [A community is one room, whose rules fold messages and void none](communities.md)
- [Rooms converge without an agreed order](rooms-without-an-order.md)
- [Rooms push their updates, and keep their tails in memory](fast-rooms.md)
- [Rooms on a node that has grown](rooms-that-grow.md)
- [One key follows many leaves](one-key-for-many-leaves.md)
- [Why rooms do not use p2panda](rooms-trying-p2panda.md)
- [Copies of a room's key are repeatable, by a published construction](rooms-review-of-key-copies.md)
- [One set of calls serves every interface](rooms-in-the-node.md)
- [Each node gives a message its position once](rooms-daily-use.md)
- [A file is a message, with pieces at secret topics](rooms-files.md)
- [A subscription is a cursor, and each try asks again what to send](notifications.md)
- [A node asks the network before it says that something does not exist](rooms-what-a-node-has-not-read.md)
- [Three wrong answers in rooms, and their fixes](rooms-three-wrong-answers.md)
- [A join and the closing of its link each publish, and then read](rooms-a-join-that-races-a-removal.md)
- [A read mark carries digests of what its node had](rooms-digests-in-read-marks.md)
- [Rooms' follow-up is derived from the log](follow-up-from-the-log.md)
- [Rooms wait until they know](rooms-wait-until-they-know.md)
- [What testing found in rooms](what-testing-rooms-found.md)
- [A room asks the network before it forgets](rooms-and-wrong-clocks.md)
- [A timeline syncs before its numbers run far ahead](numbers-given-twice.md)
- [One send is one message](one-send-is-one-message.md)
- [A call is judged in a room that is current](a-call-is-judged-in-a-current-room.md)
- [A setting holds at once, and its answer waits for the account's backup](a-setting-waits-for-the-backup.md)
- [A message that looks folded waits for a read of the log](a-message-waits-for-the-log-that-allows-it.md)
- [A confirmed read mark outlasts `rooms.db` (K20)](a-read-mark-outlasts-the-timeline.md)
- [Siblings derive a user's next seed (K21)](siblings-derive-the-next-seed.md)
- [A choice has a cutoff, and a sibling reads before it notifies](a-choice-has-a-cutoff.md)
- [A piece gives its offset](a-piece-gives-its-offset.md)
- [A resume goes by the times that the timeline has saved](a-resume-goes-by-saved-times.md)
- [An account's calls in a room queue behind one that waits for a read](an-accounts-calls-queue-behind-a-read.md)
- [In a community, an undo spares what its target's appointees did](an-undo-spares-its-targets-appointees.md)
- [A room's members share its counts](counts-that-members-share.md)

## IRC

- [Channels are a view of topics, and the echo is the receipt](irc-mapping.md)
- [IRC's own commands make the calls of rooms](rooms-in-irc.md)
- [A trail of each channel tells what a client has seen](a-trail-for-irc.md)
- [Old lines, a revoked nick, second devices and slow refusals in IRC](irc-four-faults.md)
- [An echo waits for the channel](an-echo-that-overtook.md)
- [A timestamp names a whole millisecond](a-time-names-a-millisecond.md)
- [A short answer must mean that there is no more](irc-history-that-ended-early.md)
- [`LATEST` looks for late messages once it has the newest](latest-read-twice-at-once.md)
- [A notice tells of a refused message that appears](a-refused-message-that-others-saw.md)
- [A refusal says if the message may be stored](throttled-but-stored.md)
- [A client that hangs up is obeyed, and lists go through every page](irc-scripts-and-large-rooms.md)

## Web pages

- [The pages are built into the program, with no framework](web-pages.md)
- [Markdown, names without ids, and no first topic](markdown-and-names.md)
- [Communities in the page, and their check from outside](communities-in-the-page.md)
- [Counting an operator's bytes](the-bill.md)
- [Only a receipt settles a message](an-echo-is-no-receipt.md)
- [Unsent messages outlast a reload](unsent-messages.md)
- [A sign-out leaves only an encrypted list of channels](what-a-sign-out-leaves.md)
- [How unread counts are kept, and what a revocation clears](unread-counts-and-revoked-tokens.md)
- [When a channel may say that it is live](when-a-channel-is-live.md)
- [A row marks where the loaded pages end](a-hole-behind-late-messages.md)
- [Pages shrink on a slow line](a-page-on-a-slow-line.md)
- [Long text is laid out only on request](slow-text.md)
- [Live messages stay as they came, and six other things that the screen said wrongly](the-screen-stays-true.md)
- [Each of the console's tables says what it counts](figures-that-agree.md)

## Operating

- [From an invitation to a node, and out again](operator-commands.md)
- [Health warns while users are refused](health-that-knew-no-user.md)
- [Health warns while whole pages are refused](health-while-pages-are-refused.md)
- [A remedy must name the real cause](remedies-that-missed-the-cause.md)
- [The packaged proxy logs nothing, since paths hold topics' names](topics-in-the-proxys-log.md)
- [`tail` falls back to a partial page](tail-while-two-keepers-are-down.md)

## Testing

- [97f9fa98 is 0.4.0, and live peers of 0.3.0 are no longer supported](each-release-links-to-one.md)
- [The simulator is parallel, and still replays from a seed](simulator.md)
- [It runs the chat's engine too](rooms-in-the-simulator.md)
- [It can run the real transport on slow machines](slow-machines-in-the-simulator.md)
- [The bench checks every answer without slowing the load](checking-a-run.md)
- [The bench has slow machines and full pages](an-honest-bench.md)
- [The cases of bugs share one harness](one-harness-for-the-cases.md)
- [What CI waits for](what-ci-waits-for.md)
- [Tests that passed by their seeds](tests-that-had-lucky-seeds.md)
- [What the mends since 0.4.0 cost the main job](what-the-mends-cost-the-main-job.md)
- [The lab says what it saw, and what it could not see](a-lab-that-says-what-it-saw.md)
- [How a local cluster gets its ports and its order](starting-a-cluster.md)
- [The fuzzer changes the frames of live cores](fuzzing-the-core.md)
- [A second checker shares no code with the nodes](checking-from-outside.md)
- [That checker excuses only the faults that were noted](a-hang-excused-itself.md)
- [Three of its false alarms, and their replacements](false-alarms-of-the-outside-check.md)
- [The bench and the trials judge by one set of rules](one-set-of-rules.md)
- [A trial tells the pause of a growing ring from a stall](a-pause-taken-for-a-stall.md)
- [What ten thousand fresh seeds found](ten-thousand-seeds.md)
- [Fixes that were taken back, and applied again one at a time](fixes-that-wait-on-a-branch.md)
- [Which failing tests lie beyond the assumptions](beyond-the-assumptions.md)
- [A taker's test bounds bytes, and not time](a-taker-that-was-cut-off-later.md)
- [The siblings' check refused a right answer](a-check-that-refused-a-right-answer.md)
- [A community beside a plain model](a-community-beside-a-plain-model.md)

## Bugs

Each says who found it, how it showed, its cause, its fix and its test.

- [A handshake can fail as it writes (N1)](a-key-of-low-order.md)
- [All durations are read by one bounded parser (N2)](a-duration-that-overflows.md)
- [No account has a say in a room's positions (N3)](an-export-that-used-up-positions.md)
- [Wild positions are taken back only once](positions-are-taken-back-once.md)
- [An undo opens no link](an-undo-opens-no-link.md)
- [A flood sheds only its own records](a-flood-sheds-only-its-own-records.md)
- [Only a direct room has a peer](only-a-direct-room-has-a-peer.md)
- [An undo reaches the links that were closed last](an-undo-reaches-the-links-closed-last.md)
- [A deletion outlives a retry](a-deletion-outlives-a-retry.md)
- [A deletion names every line, and a line's id says what it is](a-deletion-names-every-line.md)
- [A room saves the invited nodes that its verdicts rest on (N12)](verdicts-keep-their-revocations.md)
- [An expired token hears nothing more](an-expired-token-hears-nothing.md)
- [Every use of a trail checks the token's scope](trails-check-a-tokens-scope.md)
- [`doctor` checks who can read `accounts.db`](doctor-checks-the-accounts-mode.md)
- [A record that was read is not stored](a-record-that-was-read-is-not-stored.md)
- [A move ends a topic once it is stored](a-move-ends-a-topic-once-it-is-stored.md)
- [A retried demotion is published](a-retried-demotion-is-published.md)
- [A beaten removal stays beaten](a-beaten-removal-stays-beaten.md)
- [A removal keeps its target's keys](a-removal-keeps-its-targets-keys.md)
- [A message expires by its latest publish (N21, K1)](a-retry-that-expired-at-once.md)
- [The timeline saves the blocks that its verdicts rest on (N22)](verdicts-keep-their-blocks.md)
- [A cursor moves only once the list of rooms is known (N23)](updates-wait-for-the-backup.md)
- [Only rooms that a file has inherited are numbered in its past (N24)](history-that-is-newer-than-its-file.md)
- [What comes after a join is news, whatever its date (N25, K9)](news-goes-by-numbers.md)
- [History gets its numbers once it is whole (N26)](history-is-numbered-once.md)
- [A node asks for the retention, and does not wait to come across it](the-retention-is-asked-for.md)
- [No journal is played onto a restored `accounts.db`](no-journal-meets-a-restored-file.md)
- [Every node that has an account follows its backup](every-node-follows-its-accounts.md)
- [An export has versions](an-export-has-versions.md)
- [A join that is under way counts towards the limit of rooms](a-join-under-way-counts-towards-the-limit.md)
- [A flood of invitations sheds its own](a-flood-of-invitations-sheds-its-own.md)
- [A direct message asks again](a-direct-message-asks-again.md)
- [A read mark names the number at which it was made (N37)](a-mark-names-a-number.md)
- [The time of a join counts only while no message contradicts it (N38)](a-join-is-no-mark.md)
- [A grant names void removals too](a-grant-names-void-removals.md)
- [A late first try undoes nothing](a-late-first-try-undoes-nothing.md)
- [RoomServ is no shell](roomserv-is-no-shell.md)
- [An index that is longer than its segment shows a loss (N45)](an-older-log-over-the-current-one.md)
- [A keeper that forgets a fellow's life does not keep its own (N46, K3)](a-keeper-that-forgets-a-life-loses-its-own.md)
- [A revoked user's send stays in doubt](a-revoked-users-send-stays-in-doubt.md)
- [A retried change is published](a-retried-change-is-published.md)
- [A read mark that IRC has confirmed is on the disk](a-confirmed-read-mark-is-on-the-disk.md)
- [A segment that is a symbolic link is followed (N111)](a-linked-segment-is-followed.md)
- [No page is whole over a loss that three keepers know of (N111)](a-loss-on-three-keepers-is-not-whole.md)
- [A start that fails spends no note (N112)](a-failed-start-spends-no-note.md)
- [An imported message keeps its date (N118)](an-import-keeps-dates.md)
- [A read mark is synced before it is confirmed (N119)](a-mark-waits-for-its-sync.md)
- [A missing user keeps their webhooks](a-missing-user-keeps-their-webhooks.md)
- [A new subscription's progress is synced with it (N121)](a-new-webhook-waits-for-its-sync.md)
- [A failed read says nothing of a segment (N122)](a-failed-read-deletes-no-segment.md)
- [A state file that cannot be read is not damaged (N123)](a-failed-read-discards-no-ledger.md)
- [An import fails unless it has read the whole folder (N124)](an-import-names-what-it-left-out.md)
- [A torn last line of `users.json` stops no start](a-torn-line-of-users-stops-no-start.md)
- [A crossed leave ends no later grant](a-crossed-leave-ends-no-later-grant.md)
- [A retry after a purge is the same message](a-retry-after-a-purge-is-the-same-message.md)
- [The reverted fixes of rooms, without their defects (K7, K10, K12, K30, K32, K35, K76, K77, K131)](fixes-of-rooms-applied-again.md)
- [An acceptance can be repeated](an-acceptance-can-be-repeated.md)
- [A node recalls a twin's deposit before it replaces it](a-twins-deposit.md)
- [What a release stored or sent is pinned, and never written anew](released-formats-are-pinned.md)
- [A packet has waited no longer than its socket has been full (K121)](a-clock-step-is-no-queue.md)
- [A test waits for the state that it needs](a-test-waits-for-the-state-that-it-needs.md)
- [No test passes without running](no-test-passes-without-running.md)
- [A bad sector keeps only its own messages from being copied](a-bad-sector-holds-back-only-its-own-messages.md)
- [A damaged row costs only its own room or account](a-damaged-row-costs-only-its-own.md)
- [A deleted admin token ends, though no other can be written](a-deleted-admin-token-ends.md)
- [A first certificate is saved before it is served](a-certificate-is-saved-before-it-is-served.md)
- [A late message gets its own millisecond](a-late-message-gets-its-own-millisecond.md)
- [A leave waits for its own messages](a-leave-waits-for-its-own-messages.md)
- [A link to accounts that are away is no missing file](a-link-is-no-missing-file.md)
- [A model of rooms](a-model-of-rooms.md)
- [A revocation is published only when it is acknowledged](a-revocation-is-published-when-acknowledged.md)
- [A revoked node changes no room](a-revoked-node-changes-no-room.md)
- [A room that is read again is told in full, and under `rebuilt`](an-old-file-says-rebuilt.md)
- [A size in a config has a ceiling](a-size-has-a-ceiling.md)
- [An acknowledged message is not published again](an-acknowledged-message-is-not-published-again.md)
- [An import does not go by its own machine's clock](an-import-trusts-no-clock-of-its-own.md)
- [An import ends, whatever keepers count as expired](an-import-ends.md)
- [An undo brings back nobody who has left](an-undo-only-invites-one-who-has-left.md)
- [Every door gets seeded changes of valid input](seeded-input-at-every-door.md)
- [Notes that clear more cursors](notes-that-clear-more.md)
- [Open bugs run in CI, and cannot make it flicker](a-runner-for-open-bugs.md)
- [Pages look at old topics again](pages-look-at-old-topics-again.md)
- [Reads that gave up early](reads-that-gave-up-early.md)
- [SQLite's log is played only onto the file that it was written for](a-log-belongs-to-one-run.md)
- [Sign-up links end with the admin token, and all at once when they are closed](sign-up-links-end-with-their-series.md)
- [Silence alone makes no cursor newer](silence-renews-no-cursor.md)
- [What a cursor passed in a closed room is owed once it opens](owed-posts.md)
- [What the fixes since 0.3.0 cost together](what-the-fixes-cost.md)
- [A start needs no room for a second `accounts.db`](a-start-needs-no-room-for-a-copy.md)
- [Damage at the end of `accounts.db` does not pass for a torn line](damage-is-not-a-torn-line.md)
- [One who is back in a private room gets its keys, though nobody sends](a-key-reaches-one-who-is-back.md)
- [After a gap in its log, a room is read again](a-room-is-read-again-after-a-gap.md)
- [An `undo` opens no link that only one node has read](an-undo-opens-no-failed-link.md)
- [An import gives nothing as news that was read on the old node](an-import-replays-nothing-that-was-read.md)
- [A room that cannot be followed is held up](a-room-that-cannot-be-followed-is-held-up.md)
- [A crowd does not repeat its failed read](a-crowd-does-not-repeat-a-failed-read.md)
- [Verdicts at the end of 0.5.0](promise-verdicts-at-the-end-of-0.5.0.md)
- [Verdicts on the core of 0.5.0](promise-verdicts-on-the-core-of-0.5.0.md)
- [Verdicts on communities and fast rooms](promise-verdicts-on-communities-and-fast-rooms.md)
- [A budget for the hold's reads stalled streams after restarts](streams-stalled-after-restarts.md)
- [Verdicts on the core at 3d626c98](promise-verdicts-on-the-core-at-3d626c98.md)
- [A join that runs out of time keeps what it has read](a-join-keeps-what-it-has-read.md)
- [After a lost `rooms.db`, repeats say `rebuilt` and deletions are told](a-lost-timeline-tells-all.md)
- [A revoked node cannot open a room to itself](a-revoked-node-cannot-open-a-room.md)
- [A send that took most of a minute is not acknowledged](a-send-that-was-paused.md)
- [A removal that was overruled hides no keys](an-old-removal-hides-no-keys.md)
- [An `undo` takes all back, or is refused](an-undo-does-all-or-is-refused.md)
- [A public room acknowledges no message that an earlier removal voids](no-void-message-is-acknowledged.md)
- [Fast clocks neither lock a room nor pass messages off as read](rooms-after-fast-clocks.md)
- [The caller pays for a call's reads](the-caller-pays-for-reads.md)
- [A copy of an old message is no news to a stream](a-copy-is-no-news.md)
- [A retry waits until it can arrive anew](a-retry-waits-to-arrive-anew.md)
- [A shared stream catches up before anybody joins it](a-shared-stream-catches-up-first.md)
- [A file takes as many pieces at once as its line carries](a-file-takes-what-its-line-carries.md)
- [A lost answer is no refusal, in any client](a-lost-answer-is-no-refusal.md)
- [A message that a later one has passed keeps its stamp](a-passed-message-keeps-its-stamp.md)
- [A repeat with another text is an edit](a-repeat-with-another-text-is-an-edit.md)
- [An answer from the node ends an outage](an-answer-ends-an-outage.md)
- [A dialog changes only what it was asked to](a-dialog-changes-only-what-was-asked.md)
- [A sign-up outlasts a reload](a-sign-up-outlasts-a-reload.md)
- [A room's unsent messages keep the rules of a channel's](rooms-and-channels-share-one-queue.md)
- [The browser keeps nothing in the clear](the-browser-keeps-nothing-in-the-clear.md)
- [A page whose node is cut off goes on reading](a-cut-off-page-goes-on-reading.md)
- [Only what was on the screen is read](only-what-was-on-the-screen-is-read.md)
- [An export works as people save it](an-export-works-as-people-save-it.md)
- [A link to `users.json` stays a link](links-to-the-users-are-kept.md)
- [An invitation counts what was really given](an-invitation-counts-what-was-given.md)
- [A room forgets its messages on time, though its log is quiet](a-quiet-log-holds-no-expiry-up.md)
- [A nick can be mentioned, and a dotted name is one name](every-shown-name-can-be-mentioned.md)
- [Use by place is saved every minute](use-by-place-is-saved-each-minute.md)
- [Use of a quota lapses no sooner than the neighbours' clocks say](use-lapses-by-the-neighbours-clocks.md)
- [A time that is ahead is saved before it is shown](a-shown-time-is-saved-first.md)
- [A stream that cannot tell whether anything expired waits](a-stream-waits-to-know-what-expired.md)
- [A backlog holds no memory while it waits for more](a-backlog-waits-with-empty-hands.md)
- [An idle connection holds no buffer](an-idle-connection-holds-no-buffer.md)
- [Slow clients give their memory back](slow-clients-give-their-memory-back.md)
- [A flood of sockets keeps no newcomer waiting](strangers-wait-behind-nobody-but-their-own.md)
- [A louder level drops no notification](a-louder-level-drops-nothing.md)
- [A webhook's receiver gets one second of a slot, and 64 KiB](a-receiver-gets-a-turn-and-a-few-bytes.md)
- [A device names each room once](a-device-names-each-room-once.md)
- [A removal lists bylines, and only for one who has the right](a-removal-lists-bylines-and-only-with-the-right.md)
- [A search holds up no room](a-search-holds-up-no-room.md)
- [A search loads a bounded part of the index](a-search-loads-a-bounded-part-of-the-index.md)
- [Accounts take turns at a room's log](accounts-take-turns-at-a-rooms-log.md)
- [An answer of rooms counts until it is written](an-answer-of-rooms-counts-until-it-is-written.md)
- [Users and rooms take turns on the rooms' thread](users-and-rooms-take-turns.md)
- [A debt that was signed for no work buys nothing](a-false-debt-buys-nothing.md)
- [A full line is no refusal](a-full-line-is-no-refusal.md)
- [A page is earned as it leaves](a-page-is-earned-as-it-leaves.md)
- [A timer ends with its ear](a-timer-ends-with-its-ear.md)
- [What a node passes on for a stranger has a small budget](passed-on-for-a-stranger.md)
- [A room is left only to an owner who has joined](a-room-is-left-only-to-an-owner-who-has-joined.md)
- [The first life that a store hears of is no return](a-first-life-is-no-return.md)
- [A revocation counts only the stores in reach](a-revocation-counts-only-stores-in-reach.md)
- [Verdicts on the promises at 75214044](promise-verdicts-at-75214044.md)
- [A revoked relay is told](a-revoked-relay-is-told.md)
- [A certificate's renewal follows the wall clock](renewal-follows-the-wall-clock.md)
- [A `Retry-After` may be a date](a-retry-after-may-be-a-date.md)
- [A direct room answers to an earlier nick](a-direct-room-answers-to-an-earlier-nick.md)
- [A line break in a description is a space in IRC](a-line-break-is-a-space-in-irc.md)
- [In a room, IRC echoes only what is stored, and overtakes only after a notice](irc-echoes-only-what-is-stored-and-in-turn.md)
- [IRC says nothing of rooms that it has not loaded](irc-says-nothing-of-rooms-that-it-has-not-loaded.md)
- [IRC shows no old message as a live line](irc-shows-no-old-message-as-live.md)
- [What IRC keeps of rooms counts against its user](what-irc-keeps-of-rooms-counts.md)
- [A long log takes only its room's turns](a-long-log-takes-only-its-rooms-turns.md)
- [A room has a bounded number of keys](a-room-has-a-bounded-number-of-keys.md)
- [One user's reads bury no other's](one-users-reads-bury-no-others.md)
- [Reviews and lists are cut into turns](reviews-and-lists-are-cut-into-turns.md)
- [What a tab of an earlier release writes is merged](what-an-old-tab-writes-is-merged.md)
- [A slow sync covers all that waits](a-slow-sync-covers-all-that-waits.md)
- [A client waits while bytes come](a-client-waits-while-bytes-come.md)
- [A resume is answered after its first page](a-resume-is-answered-after-its-first-page.md)
- [A round is as large as the line carries](a-round-is-as-large-as-the-line-carries.md)
- [Large publishes take turns on a slow line](large-publishes-take-turns-on-a-slow-line.md)
- [Mending keeps to a pace](mending-keeps-to-a-pace.md)
- [A call waits only for the reviews that it found](a-call-waits-only-for-earlier-reviews.md)
- [A chapter outlasted its keepers' room](a-chapter-that-outlasted-its-room.md)
- [A config's error quotes no value](a-config-error-quotes-no-value.md)
- [A deletion, an edit and a leave last as long as what they end (K41)](a-deletion-lasts-as-long-as-its-message.md)
- [In IRC, a deletion takes its quotes and any number of lines](a-deletion-takes-its-quotes.md)
- [A file that is attached to a reply is that reply](a-file-can-be-a-reply.md)
- [After a gap, only what the network lacks is dropped](a-gap-drops-only-what-the-network-lacks.md)
- [A join takes a cursor](a-join-takes-a-cursor.md)
- [A join waits for what its node has yet to read](a-join-waits-for-the-backlog.md)
- [A large store outran its gossip](a-large-store-outran-its-gossip.md)
- [SQLite's log fits only the states of its file that it follows](a-log-fits-one-state-of-its-file.md)
- [A loss on three keepers is inherited, and ends when one has its files back](a-loss-is-inherited-and-ends-with-one-copy.md)
- [A lost cursor may have seen what was undone](a-lost-cursor-may-have-seen-what-was-undone.md)
- [A message gets its own millisecond though the room's end is ahead of the clock](a-millisecond-after-a-fast-clock.md)
- [A room's new topic is shown once the old one has been read](a-move-waits-for-the-old-topic.md)
- [A move with one observer](a-move-with-one-observer.md)
- [A nick counts in the messages of its time](a-name-counts-for-a-time.md)
- [A store with a new address keeps its disk's standing](a-new-address-is-no-old-disk.md)
- [An edited or answering notice stays a notice](a-notice-stays-a-notice.md)
- [A node orders no certificate in the first third of the last one's life](a-pause-between-certificates.md)
- [A probe outlasts a slow link](a-probe-outlasts-a-slow-link.md)
- [A removal withdraws its invitation, and a lifted ban is seen (N104)](a-removal-withdraws-its-invitation.md)
- [A retry arrives anew though repair has just copied the failed try](a-retry-after-a-copy.md)
- [A retry keeps its name and its time](a-retry-keeps-its-name-and-time.md)
- [A revocation counts on no store whose disk has failed](a-revocation-counts-no-failed-disk.md)
- [A role joins nobody to a room](a-role-joins-nobody.md)
- [A revocation counted a dead store of another cell](a-roll-call-across-cells.md)
- [A revocation counted on stores that nobody had asked](a-roll-call-before-a-revocation.md)
- [A search knows when its node is behind](a-search-knows-when-its-node-is-behind.md)
- [A store acknowledges nothing into a file that has lost its name](a-segment-moved-under-the-store.md)
- [A small publish keeps its place](a-small-publish-keeps-its-place.md)
- [A user's token is refused as the admin token](a-users-token-as-the-admins.md)
- [A voiced kana is one word (N90)](a-voiced-kana-is-one-word.md)
- [A keeper that died just before the switch](a-voucher-that-died-before-the-switch.md)
- [An `accounts.db` that is deleted under the node is written again](accounts-db-deleted-under-the-node.md)
- [An excuse outlasts a restart (K50), and an excused keeper ends no group](an-excuse-outlasts-a-restart.md)
- [A restored invitation gave serials out again](an-invitation-keeps-notes-of-its-uses.md)
- [`invite` takes its file's name before it counts the invitation](an-invitation-takes-its-name-first.md)
- [Upgraded stores waited for a store that does not exist (N73)](an-upgraded-keeper-remembers-that-it-was-ready.md)
- [Dead keepers slow no other streams](dead-keepers-slow-no-other-streams.md)
- [`doctor` reads the files that a start reads](doctor-reads-what-a-start-reads.md)
- [A segment that was put back got no copies](files-that-come-back-are-compared.md)
- [The health check pings when no neighbour has been heard](health-pings-when-all-is-silent.md)
- [IRC refuses a list that would lack the rooms](irc-lists-without-rooms.md)
- [Jitter is no overload](jitter-is-no-overload.md)
- [`join` writes its files before it uses the invitation](join-writes-before-it-spends.md)
- [Known issues that had no test](known-issues-that-had-no-test.md)
- [Large rooms are placed and dropped in parts](large-rooms-are-placed-and-dropped-in-parts.md)
- [A dead large store was never excused (N71)](limits-that-were-sized-for-small-stores.md)
- [Links that took punctuation along, and three slips in IRC](links-edits-and-commands.md)
- [Sign-up links of 0.3.0 end with their admin token](links-of-0-3-0-end-with-their-token.md)
- [IRC's colours and a slash hide no mention](mentions-after-colours-and-slashes.md)
- [Operators' use lapses over a stop only as far as the neighbours' clocks say](meters-lapse-by-the-neighbours-clocks.md)
- [A restart beside dead stores took 4 s to be healthy (K145)](no-link-to-the-dead-is-awaited.md)
- [Nothing passes a closed room for good](nothing-passes-a-closed-room-for-good.md)
- [Old topics are read unasked](old-topics-are-read-unasked.md)
- [One user's uploads still get another refused](one-users-uploads.md)
- [On a full line, a node's own publishes yield and expire](own-publishes-yield-and-expire.md)
- [Reaching a prefix does not count as loading it](reaching-a-prefix-is-not-loading-it.md)
- [Retries crowded out the catch-up that they waited for](retries-at-a-switch.md)
- [A revocation refused its store's topics](serving-while-a-revoked-store-is-copied.md)
- [One member could hold up a group that was catching up](slow-claimants-beside-a-catch-up.md)
- [Slow keepers are no slow line](slow-keepers-are-no-slow-line.md)
- [A stranger's request goes to a spare only within its part of the budget](spares-within-a-strangers-part.md)
- [`status` exits with 1 while the node is not ready](status-fails-while-not-ready.md)
- [Votes that came together with their voter's revocation](votes-that-came-with-a-revocation.md)
- [Waits for a dead keeper that stay](waits-that-must-stay.md)
- [What an upgrade from 0.3.0 finds in the accounts](what-an-upgrade-finds-in-accounts.md)
- [Five open bugs, and the attempts to refute that they must stay](what-irc-cannot-tell.md)
- [What the rules of rooms cannot mend](what-rooms-cannot-mend.md)
- [`peers --operators` shows the node's own use, and keeps all over a stop](who-filled-the-disk.md)
- [An `undo` goes by each person's latest answer](an-undo-heeds-the-latest-answer.md)
- [What a loss on three keepers still breaks](what-a-loss-on-three-still-breaks.md)
- [A deletion reaches the page's outbox](a-deletion-reaches-the-outbox.md)
- [A join beside a removed member counts history as news](a-join-beside-one-who-was-removed.md)
- [A join looks at its room first](a-join-looks-first.md)
- [A loser keeps its former spans until the loss is over](a-loser-keeps-its-former-spans.md)
- [A new network tells every neighbour of its directory](a-new-network-with-forced-cells.md)
- [A nick counts from the import](a-nick-counts-from-the-import.md)
- [A reaction outlasts a repeat of its message](a-reaction-outlasts-a-repeat.md)
- [A reaction's line has the id of the record that holds](a-reactions-line-is-that-of-its-record.md)
- [A renewed invitation names the removals that it overrules](a-renewal-names-what-it-overrules.md)
- [A resume that cannot tell whether anything expired waits too](a-resume-waits-like-a-stream.md)
- [A revoked user's sign-up cannot be retried](a-revoked-user-takes-their-sign-up-token.md)
- [A script that did not read its socket](a-script-that-did-not-read-its-socket.md)
- [A root asks for a retry that a witness reports first](a-witness-reports-a-retry-first.md)
- [An excuse does not pass to a new span](an-excuse-does-not-pass-to-a-new-span.md)
- [A segment that an older copy has replaced counts as gone](an-older-segment-counts-as-gone.md)
- [An upgrade indexes mentions anew](an-upgrade-indexes-mentions-anew.md)
- [`doctor` opens `accounts.db`](doctor-opens-the-accounts.md)
- [The command line retries no sign-up on a node of 0.3.0](no-sign-up-is-retried-on-an-old-node.md)
- [Only a store that remembers a loss can end it](only-who-remembers-a-loss-can-end-it.md)
- [Overloaded keepers are called unreachable](overloaded-keepers-are-called-unreachable.md)
- [Set-ups that needed luck](set-ups-that-needed-luck.md)
- [Failures of CI that came from set-ups](failures-that-came-from-set-ups.md)
- [A second look at the known losses](a-second-look-at-known-losses.md)
- [Five wrong answers in rooms and among siblings](five-wrong-answers-in-rooms.md)
- [A node aborted when it could not print why it stopped](an-error-that-cannot-be-printed.md)
- [Streams behind full lines were late, and lost nothing](streams-behind-full-lines.md)
- [Two commands that set up one folder at once](two-commands-in-one-folder.md)
- [A log that went back counts once](a-mended-loss-counts-once.md)
- [`give-up` leaves it to the node whether it has a loss](give-up-asks-the-node.md)
- [Reading the notifications can erase one](reading-notifications-erases-one.md)
- [A backup to a slow disk stopped rooms (N117)](a-backup-held-the-accounts-lock.md)
- [A backup left out the TLS key](a-backup-left-out-the-tls-key.md)
- [A bare handover can be told without its secret](a-bare-handover-can-be-told.md)
- [A bystander of crossed removals can be added again](a-bystander-of-crossed-removals.md)
- [A closed channel took edits (N81)](a-closed-channel-took-edits.md)
- [A direct message after a pause asked nobody](a-direct-message-asked-nobody.md)
- [A page that is dropped proves nothing](a-dropped-page-proves-nothing.md)
- [A first try stood before a message that its client had had acknowledged](a-first-try-follows-its-connections-receipts.md)
- [A folder that came back vouched for a run on another](a-folder-vouches-for-no-others-run.md)
- [A backlog that holds much still reads on](a-heavy-backlog-reads-on.md)
- [After a restart, the waits for retries added up](a-held-retry-tells-its-age.md)
- [A joiner takes its siblings' push key](a-joiner-takes-the-siblings-push-key.md)
- [A key's ten minutes began at a try that never left](a-key-lasts-from-its-last-try.md)
- [A later rule refused the retry of a message that stands](a-later-rule-refused-a-retry.md)
- [A merge that began without two keepers waited for a revoked store](a-merge-began-without-two-keepers.md)
- [A message that came before its rule never notified](a-message-before-its-rule-never-notified.md)
- [A move is told to the user who is left (K53)](a-move-is-told.md)
- [A new admin token closes the siblings' links too](a-new-admin-token-closes-siblings-links.md)
- [A new channel's message counted as read](a-new-channels-message-counted-as-read.md)
- [A new link reads the log first](a-new-link-reads-first.md)
- [A new secret is saved before the removal returns](a-new-secret-is-saved-at-once.md)
- [A number that was used again made a second message](a-number-keeps-its-payload.md)
- [A page ends an earlier page's lap at the cursor's key](a-page-ends-an-old-lap-at-its-key.md)
- [A removed sibling's links stay open](a-removal-adopts-links.md)
- [A reset frees no use of a link](a-reset-frees-no-use.md)
- [A reset in the old topic ends the token](a-reset-in-the-old-topic.md)
- [The documented restore rolled an invitation back](a-restore-rolled-an-invitation-back.md)
- [A retry through a sibling undid a purge](a-retry-that-undid-a-purge.md)
- [A retry under another name was a second message](a-retry-under-another-name.md)
- [A revocation was confirmed while one node had it](a-revocation-was-confirmed-by-one-node.md)
- [A user's second connection passed a publish that waited](a-second-connection-passed-a-publish.md)
- [What only a second key opens is published again](a-second-key-is-no-copy.md)
- [A send went by a channel's old name (N79)](a-send-went-by-an-old-name.md)
- [A sibling refused one who was back (N72), and a first import (N71)](a-sibling-refused-one-who-was-back.md)
- [A sibling's user stops no start](a-siblings-user-stops-no-start.md)
- [A client's stamp was taken for a retry](a-stamp-is-no-retry.md)
- [A sender's messages swapped behind two keys](a-swap-behind-two-keys.md)
- [The TypeScript client sent a key's retry to a sibling](a-typescript-key-stays-with-its-node.md)
- [One account's failed send held up all others of its node](accounts-wait-for-no-others.md)
- [`admin-token` before the first start of an upgrade](admin-token-before-the-first-start.md)
- [An account's changes passed each other](an-accounts-changes-keep-their-order.md)
- [An edit after a start borrowed a lost rank (N78)](an-edit-after-a-start-borrowed-a-rank.md)
- [An export skipped messages after a rebuild (N16)](an-export-goes-through-the-room-again.md)
- [A store that is turned away is still a keeper](an-old-store-is-still-a-keeper.md)
- [A new node with another's `users.key` waits for the log](anothers-key-has-a-past.md)
- [Approval missed some who had been there, or had been let in](approval-missed-those-who-had-been-there.md)
- [A keeper recalls bells by the time that it has run](bells-are-recalled-by-running-time.md)
- [Of two removals that cross, neither side goes on deaf](crossed-removals-leave-one-to-confirm.md)
- [A damaged room dropped others' reads](damage-dropped-others-reads.md)
- [An erased key left bytes in `accounts.db` (N8)](erased-keys-are-scrubbed.md)
- [Files of 0.5.0 read the old topic again](files-of-0-5-0-read-the-old-topic-again.md)
- [Four regressions in rooms](four-regressions-in-rooms.md)
- [Two bugs of going back to 0.4.0 have ended, and were not mended](going-back-to-0-4-0-has-ended.md)
- [Imports are listed too](imports-are-listed-too.md)
- [IRC's login asks the siblings](irc-asks-the-siblings.md)
- [IRC wrote to a channel by a name that it no longer had (N80)](irc-follows-a-channels-name.md)
- [IRC missed a closed channel's last words](irc-missed-a-closed-channels-last-words.md)
- [IRC told of a deletion that never was](irc-told-of-a-deletion-that-never-was.md)
- [Merged tries lost their edits, reactions and replies](merged-tries-lost-their-edits.md)
- [No ninth sibling](no-ninth-sibling.md)
- [One message stopped a room's page, and marks changed what others said](one-message-stopped-the-page.md)
- [Only the remedy's own change ends the secret's exposure](only-the-remedy-ends-an-exposure.md)
- [The Python client called a stored message invalid](python-called-a-stored-message-invalid.md)
- [Settings were lost after their answer (N13, N14, N15)](settings-were-lost-after-their-answer.md)
- [Siblings give a name once](siblings-give-a-name-once.md)
- [Siblings repeat each other's farewells](siblings-repeat-each-others-farewells.md)
- [A key that was sent twice at once came 9 s late](tries-that-meet-share-an-answer.md)
- [Two siblings with one URL are warned of](two-siblings-with-one-url.md)
- [Two tabs doubled a message, and a discarded one was sent](two-tabs-and-a-discarded-message.md)
- [A ban is judged alone](a-ban-is-judged-alone.md)
- [A bot answered old messages again after a move](a-bot-answered-old-messages-after-a-move.md)
- [A change of entry did not say whom it left to write (W4, W5)](a-change-of-entry-said-nothing.md)
- [A declined request came back after a restart](a-declined-request-came-back.md)
- [A file that did not fit spent its reader's quota](a-download-spent-the-quota.md)
- [A failover lost the reader's place and marks](a-failover-lost-the-readers-place.md)
- [A former moderator stayed approved after his removal](a-former-moderator-outlasted-his-removal.md)
- [A full account could not move](a-full-account-could-not-move.md)
- [A hook dropped a text that was part of a block's word](a-hook-dropped-a-text-inside-a-word.md)
- [A hook dropped most of a Slack message (N84)](a-hook-dropped-slacks-fields.md)
- [A hook refused raw line breaks (N106)](a-hook-refused-line-breaks.md)
- [A publish without a key passed one with a key](a-key-holds-all-her-connections.md)
- [A key serves the sends that waited for it](a-key-serves-the-sends-that-waited.md)
- [A late stream made a message from an absence live in IRC](a-late-stream-made-an-absence-live.md)
- [A level that named its channel undid a later one](a-level-by-name-undid-a-later-one.md)
- [A long purge holds up no other room](a-long-purge-holds-up-no-other-room.md)
- [A louder room dropped a channel's notification](a-louder-room-dropped-a-channels-notification.md)
- [A paused sibling dropped marks (N63)](a-paused-sibling-dropped-marks.md)
- [A rebuilt node signed the page out](a-rebuilt-node-signed-the-page-out.md)
- [An import of one's own export made a sibling drop the account (N64)](a-reimport-made-a-sibling-drop-the-account.md)
- [A removed sibling looked healthy](a-removed-sibling-looked-healthy.md)
- [A reset could open a namesake's account](a-reset-could-open-a-namesakes-account.md)
- [A reset in an outage gave no code](a-reset-in-an-outage-gave-no-code.md)
- [A restart kept read marks from siblings (N62)](a-restart-kept-marks-from-siblings.md)
- [A restart got an upload refused that fitted](a-restart-refused-an-upload-that-fits.md)
- [A restarted sibling skipped edits at a resume (N53)](a-restarted-sibling-skipped-edits.md)
- [A restore forgot the bill](a-restore-forgot-the-bill.md)
- [A resume dropped the edit of an older message (N54)](a-resume-dropped-an-older-messages-edit.md)
- [A resume missed a deletion (N52)](a-resume-missed-a-deletion.md)
- [A retry followed its channel's name](a-retry-followed-its-channels-name.md)
- [A retry repeated its message's edit](a-retry-repeated-an-edit.md)
- [A return to a dropped room says `rebuilt` (N85)](a-return-to-a-dropped-room-says-rebuilt.md)
- [A returning sibling notified of its backlog (N58)](a-returning-sibling-notified-of-its-backlog.md)
- [A returning sibling notified of the ignored (N57)](a-returning-sibling-notified-of-the-ignored.md)
- [A revoked node's copies hid edits from newcomers (N86)](a-revoked-carrier-hid-edits.md)
- [A revoked page kept its conversations on the screen](a-revoked-page-kept-its-screen.md)
- [A room's mark passed what was hidden](a-rooms-mark-passed-what-was-hidden.md)
- [A rule of entry adopted a rogue's guests](a-rule-adopted-a-rogues-guests.md)
- [A kill during a scrub stopped all rooms](a-scrub-left-pages-behind.md)
- [A second look judged too much](a-second-look-judged-too-much.md)
- [A file that was sent again spent its sender's quota](a-second-upload-spent-the-quota.md)
- [A sibling showed a spent invitation (N65)](a-sibling-showed-a-spent-invitation.md)
- [A sibling's death lost the first notifications (N59)](a-siblings-death-lost-first-notifications.md)
- [`room sign-up` hid a failed join, and ignored its link's node](a-sign-up-hid-its-join-and-ignored-its-link.md)
- [A slow clock made a room's history live in IRC](a-slow-clock-made-history-live.md)
- [A slow clock notified of a talk that had been read](a-slow-clock-notified-of-a-read-talk.md)
- [A spent quota was called unconfirmed](a-spent-quota-was-called-unconfirmed.md)
- [A thread refused sends without its first message (N87, N88)](a-thread-needed-its-first-message.md)
- [A thread's unread page ignored its channel's mark (N97)](a-threads-page-ignored-its-channels-mark.md)
- [A visitor's invitations were hidden, and a timed-out member's were not](a-visitors-invitations-were-hidden.md)
- [An abandoned mark read later messages](an-abandoned-mark-read-later-messages.md)
- [The invitation of one who was ignored outlasted a stay](an-ignored-invitation-outlasted-a-stay.md)
- [An undo ended another moderator's approval](an-undo-ended-anothers-approval.md)
- [An undo gave a role back to one who had left](an-undo-gave-a-role-to-one-who-had-left.md)
- [An undo silenced old members (N83)](an-undo-silenced-old-members.md)
- [An upgrade withheld notifications (N60)](an-upgrade-withheld-notifications.md)
- [Code mentioned people (N98)](code-mentioned-people.md)
- [`doctor` failed a new store, and its advice for TLS failed](doctor-failed-a-new-store-and-gave-bad-advice.md)
- [Each member cost all the others](each-member-cost-all-the-others.md)
- [Reports that had ended displaced an open one (N92)](ended-reports-displaced-an-open-one.md)
- [Folded mentions hid a real one](folded-mentions-hid-a-real-one.md)
- [Four slips of the operator's commands](four-slips-of-the-operators-commands.md)
- [Honest keys are no flood](honest-keys-are-no-flood.md)
- [IRC missed a deletion in a closed channel](irc-missed-a-deletion-in-a-closed-channel.md)
- [IRC gave no history of a room while two keepers were down](irc-refused-a-rooms-partial-history.md)
- [After a lost file, marks are placed in parts](marks-are-placed-in-parts.md)
- [Queued calls each made their own read](queued-calls-each-made-a-read.md)
- [Reports that were sent together passed their limit (N94)](reports-at-once-passed-their-limit.md)
- [The list of reports stopped unannounced (N93)](reports-stopped-at-a-full-answer.md)
- [Sends swapped while their sender was approved](sends-swapped-at-an-approval.md)
- [Siblings notified a crowd twice (N61)](siblings-notified-a-crowd-twice.md)
- [Slow mode counted tries, and readers count messages (N99 to N101)](slow-mode-counted-tries.md)
- [Slow mode said to retry at once (N102)](slow-mode-said-retry-at-once.md)
- [Small surprises of the page](small-surprises-of-the-page.md)
- [Spared grants outlived the rescue](spared-grants-outlived-the-rescue.md)
- [The founder's rescue lifted other moderators' bans (N82)](the-founders-rescue-lifted-others-bans.md)
- [The only person in a community could not leave it (N103)](the-last-owner-could-not-leave.md)
- [The page hid a refused file](the-page-hid-a-refused-file.md)
- [One who awaited approval reached all members (W6)](the-silenced-reached-members.md)
- [Uploads pushed the room off a phone's screen](uploads-pushed-the-room-off-a-phone.md)
- [A full stream names its cause](a-full-stream-names-its-cause.md)
- [Newcomers beside a feed that is behind](a-newcomer-does-not-wait-for-the-feed.md)
- [A resume is answered in time](a-resume-is-answered-in-time.md)
- [An undo with a purge left the messages of one who had left](an-undo-with-a-purge-purged-nothing.md)

## Tried or weighed, and not kept

- [Keepers disown the marks of stores that served apart](keepers-disown-foreign-marks.md)
- [Paying a debt with credit that was earned elsewhere](paying-with-credit.md)
- [Remembering which neighbours' hosts pause them](hosts-that-pause.md)
- [Hedging against one slow machine in twenty](one-slow-machine-in-twenty.md)
- [Why a gate shed a busy origin beside a heal](a-busy-origin-beside-a-heal.md)
- [What a flood costs a store, and cores for the bench's adversaries](what-a-flood-costs-a-store.md)
- [Replacing one of two silent keepers early](replacing-early.md)
- [Making and checking eight signatures at once](eight-signatures-at-once.md)
- [Syncing the log's end before each answer was built, and taken back](syncing-the-logs-end-before-each-answer.md)
- [What the users' log cannot mend](what-the-users-log-cannot-mend.md)
- [A ban lapses while all nodes that have it are off (K19, open)](a-ban-lapses-with-all-who-have-it.md)
- [A cursor knows where its stream began](a-cursor-knows-where-its-stream-began.md)

## Measurements and reviews

These describe the commit that they name. [Scale](../docs/scale.md) and [Performance](../docs/performance.md) have today's figures.

- [The last runs: calm meets its targets for time at the full size, and faults still spread](the-last-runs.md)
- [The full size again: a cut costs less, and deliveries are later](the-full-size-again.md)
- [Where the time goes, among 40,000 nodes](where-the-time-goes.md)
- [What a lone packet, a refusal and the peak cost, and the profiled build](what-a-lone-packet-costs.md)
- [Real machines against imitated ones](fifty-real-machines.md)
- [What grows with the network](what-grows-with-the-network.md)
- [What quiet subscriptions and full pages cost](what-quiet-topics-cost.md)
- [What chapters cost a month-old network, and what readers who follow save](what-chapters-and-followers-cost.md)
- [Changes of group at a store's real size](changes-with-fifteen-gigabytes.md)
- [Why three nodes do not reach five times NATS](a-flat-profile.md)
- [Why a publish does not take half the CPU](half-the-cpu.md)
- [Where the CPU went, once packets were few](where-the-cpu-goes.md)
- [What the second design cost on one machine](what-the-second-design-costs.md)
- [The first run of 40,000 real nodes](forty-thousand-real-nodes.md)
- [The baseline for speed](baseline.md)
- [Scale in 0.1.0](scale-in-the-first-release.md)
- [Fairness in 0.1.0](fairness-in-the-first-release.md)
- [Overload in 0.1.0](overload-measured.md)
- [The interfaces in 0.1.0](interface-costs.md)
- [The log in 0.1.0](log-figures.md)
- [Every promise, as a checkable statement](promises.md)
- [An earlier verdict on each](promise-verdicts.md)
- [Tests that were shown to fail on 0.1.0](tests-that-fail-on-the-first-release.md)
- [Reviews of the tests that were changed or deleted](tests-that-were-loosened.md)
- [What is left of the eleven groups of known losses, and fresh seeds](what-is-left-of-the-eleven-groups.md)
- [Known issues that had no test, and why most stay](known-issues-without-tests.md)
- [What the libraries and standards really do](reading-the-libraries.md)
- [What the mends since 0.5.0 cost under faults](what-the-second-mends-cost.md)

## Superseded

Later decisions have replaced all or most of these. They stay for their numbers and their wrong guesses.

| entries | replaced by |
|---|---|
| [sixteen-by-sixteen](sixteen-by-sixteen.md), [fourth-hop](fourth-hop.md) | [two-hops](two-hops.md) |
| [lazy-acknowledgements](lazy-acknowledgements.md) | [datagrams](datagrams.md) |
| [hedging](hedging.md) | [the-relay-turns-to-a-spare](the-relay-turns-to-a-spare.md), [one-window-one-budget](one-window-one-budget.md) |
| [a-damaged-timeline-is-made-anew](a-damaged-timeline-is-made-anew.md) | [a-failed-read-is-no-damage](a-failed-read-is-no-damage.md) |
| [revoked-tokens-after-a-restore](revoked-tokens-after-a-restore.md), [revocations-in-the-network](revocations-in-the-network.md), [an-old-note-vouches-for-no-token](an-old-note-vouches-for-no-token.md), [an-admin-mark-revokes-its-token](an-admin-mark-revokes-its-token.md), [a-copy-of-the-accounts-is-always-sound](a-copy-of-the-accounts-is-always-sound.md), [a-sign-up-is-one-write](a-sign-up-is-one-write.md), [revocations-are-read-once](revocations-are-read-once.md), [a-failed-write-forgets-no-admin-token](a-failed-write-forgets-no-admin-token.md), [a-restored-admin-token-sees-no-figures](a-restored-admin-token-sees-no-figures.md), [a-missing-users-file-begins-an-era](a-missing-users-file-begins-an-era.md), [a-revoked-device-leaves-the-file](a-revoked-device-leaves-the-file.md), [a-user-who-is-added-again](a-user-who-is-added-again.md), [a-restored-list-of-users-begins-an-era](a-restored-list-of-users-begins-an-era.md), [a-backup-copied-into-the-original](a-backup-copied-into-the-original.md), [a-user-carries-the-account-they-took-over](a-user-carries-the-account-they-took-over.md), [users-json-deleted-under-the-node](users-json-deleted-under-the-node.md), [a-revocation-ends-only-the-succession](a-revocation-ends-only-the-succession.md), [only-a-missing-account-passes-by-name](only-a-missing-account-passes-by-name.md), [an-emptied-accounts-file](an-emptied-accounts-file.md) | [the-users-log](the-users-log.md) |
| [a-straggler-at-the-root](a-straggler-at-the-root.md), [a-senders-order-across-chapters](a-senders-order-across-chapters.md), [a-paused-chapter-swaps-messages](a-paused-chapter-swaps-messages.md), [a-straggler-is-fetched](a-straggler-is-fetched.md), [a-senders-order-over-a-restart](a-senders-order-over-a-restart.md) | [the-reader-holds-a-sender](the-reader-holds-a-sender.md) |
| [gift-rules](gift-rules.md) | [allowances](allowances.md) |
| [churn](churn.md) | [a-tenth-down](a-tenth-down.md) |
| [subscriptions](subscriptions.md), [mending-trees](mending-trees.md) | [one-feed](one-feed.md), [a-source-fills-the-gap](a-source-fills-the-gap.md) |
| [crowded-topics](crowded-topics.md) | [crowds-and-dead-sources](crowds-and-dead-sources.md) |
| [two-swaps-while-catching-up](two-swaps-while-catching-up.md) | [rooms-wait-until-they-know](rooms-wait-until-they-know.md) |
| [two-remainders-of-strays](two-remainders-of-strays.md) | [follow-up-from-the-log](follow-up-from-the-log.md) |
| [expired-in-vain](expired-in-vain.md) | [notes-of-expiry](notes-of-expiry.md) |
| [a-failed-publish-that-appears](a-failed-publish-that-appears.md), [strays-that-came-late](strays-that-came-late.md), [a-failed-publish-among-starved-keepers](a-failed-publish-among-starved-keepers.md), [two-seeds-that-still-fail](two-seeds-that-still-fail.md), [takers-through-repair](takers-through-repair.md) | [settled-copies](settled-copies.md) |
| [copies-are-not-late](copies-are-not-late.md), [late-messages-across-chapters](late-messages-across-chapters.md), [a-message-that-came-round-by-a-spare](a-message-that-came-round-by-a-spare.md), [after-through-a-fast-topic](after-through-a-fast-topic.md), [a-named-message-that-was-retried](a-named-message-that-was-retried.md), [two-kinds-of-named-message](two-kinds-of-named-message.md), [a-named-message-known-by-its-copies](a-named-message-known-by-its-copies.md), [a-named-message-that-too-few-saw](a-named-message-that-too-few-saw.md), [an-answer-that-left-something-behind](an-answer-that-left-something-behind.md) | [a-trail-for-irc](a-trail-for-irc.md) |
| [promise-verdicts-at-e737e50f](promise-verdicts-at-e737e50f.md), [promise-verdicts-at-378000fb](promise-verdicts-at-378000fb.md) | [promise-verdicts](promise-verdicts.md) |
| [a-killed-start-hides-an-old-log](a-killed-start-hides-an-old-log.md) | [the-logs-end-is-noted-beside-it](the-logs-end-is-noted-beside-it.md) |
| [order-across-retries](order-across-retries.md), [renewed-stamps-out-of-order](renewed-stamps-out-of-order.md), [the-rust-client-after-a-sleep](the-rust-client-after-a-sleep.md), [the-devices-clock](the-devices-clock.md), [a-greeting-that-waited](a-greeting-that-waited.md), [a-wild-retry-in-a-changing-group](a-wild-retry-in-a-changing-group.md), [a-void-try-that-came-back](a-void-try-that-came-back.md) | [the-node-stamps](the-node-stamps.md) |
| [publishes-in-flight-take-turns](publishes-in-flight-take-turns.md) | [one-line-for-each-sender](one-line-for-each-sender.md) |
