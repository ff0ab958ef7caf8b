//! Records in chapters, and the pointers to them.

use base::{Span, Topic};
use store::{Append, MemoryDisk, Query, Store};

use crate::{ALWAYS, START, publish, publishes, seconds, small_segments, summarised, topic};

#[test]
fn a_message_in_two_chapters_is_two_records_and_pointers_are_known_at_a_start() {
    let (home, disks) = (topic(0), [(); 2].map(|()| MemoryDisk::new()));
    let open = |at: usize| Store::open(disks[at].clone(), small_segments(), START).unwrap();
    let message = publish(&home, START);
    let [one, two] = [b"1", b"2"].map(|terms| Append {
        record: message.record.in_chapter(home.id().chapter(terms)),
        ..message.clone()
    });
    let logs = [open(0), open(1)];
    logs[0].append(&[message.clone(), one]).unwrap();
    logs[1].append(&[message, two]).unwrap();
    let summary = Query::Summary { span: Span::ALL, sent: ALWAYS, shift: 32, salt: None };
    assert_eq!(logs.each_ref().map(summarised), [2, 2]);
    assert_ne!(logs[0].query(&summary), logs[1].query(&summary));

    // The first pointer's segment gets an index file, and the second's does not.
    let contents = [0, 1].map(|it| Topic::contents(topic(it).id()));
    logs[0].append(&[publish(&contents[0], START)]).unwrap();
    logs[0].append(&publishes(START + seconds(1), 100)).unwrap();
    logs[0].append(&[publish(&contents[1], START)]).unwrap();
    logs[0].upkeep();
    drop(logs);
    assert!(open(0).holdings().contents.into_iter().eq(contents.map(|it| it.id())));
    assert!(open(1).holdings().contents.is_empty());
}
