//! A reader that goes through a topic by naming the last message of each answer.

use mesh::{Cursor, Start};
use sim::Settings;

use super::Busy;
use crate::{SECOND, lossy, topic};

/// Two stores lose power three times, and each time copy what they have missed. The named message
/// often lies in another part than those copies, or on spares.
#[test]
fn what_keepers_have_copied_since_the_named_message_is_not_late_in_any_part() {
    for seed in 0..4 {
        let mut busy = Busy::new(Settings { largest_chapter: 100_000, ..lossy(seed, 14, 4) });
        let victims = &busy.world.stores()[12..];
        for _ in 0..3 {
            busy.publish(8, 70, 300);
            victims.iter().for_each(|it| busy.world.power_cut(*it));
            busy.publish(6, 70, 300);
            victims.iter().for_each(|it| busy.world.start(*it));
        }
        busy.publish(8, 70, 300);
        busy.run_for(60 * SECOND);
        let reader = busy.world.relays()[0];
        for &last in busy.acknowledged.iter().step_by(100) {
            let after = Start::After(Cursor::since_read(topic(0).id(), last));
            let page = busy.world.page(reader, &topic(0), after, 200).unwrap();
            let age = last.sent_at - page.messages[0].key.sent_at;
            assert!(age < 3 * SECOND, "seed {seed}: it repeats the last {age:?}");
        }
    }
}
