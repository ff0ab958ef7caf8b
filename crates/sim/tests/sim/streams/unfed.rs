//! The promises that other tests try with feeds, on streams that do without whenever they can.

use std::time::Duration;

use mesh::FeedPolicy;

macro_rules! without_feeds {
    ($($module:path: $($test:ident),+;)+) => {$($(
        #[test]
        fn $test() {
            use $module as module;
            crate::FEEDS.set(FeedPolicy { spare: 0, linger: Duration::ZERO });
            module::$test();
        }
    )+)+};
}

without_feeds! {
    crate::notices:
        a_listener_to_a_busy_topic_is_told_within_500_messages_of_its_last,
        a_stream_says_when_its_node_is_cut_off_and_when_it_is_live_again;
    crate::expiry::quiet:
        a_stream_hears_of_no_expiry_after_an_outage_and_a_pause_that_together_last_a_retention,
        quiet_streams_keep_their_cursors_fresh_once_the_retention_has_become_shorter,
        quiet_streams_keep_their_cursors_fresh_though_a_check_falls_into_a_short_outage,
        many_quiet_streams_hear_of_no_expiry_a_retention_after_two_keepers_were_down;
    crate::streams::fresh:
        a_fresh_stream_gives_nothing_old_though_a_keepers_clock_is_slow,
        a_fresh_stream_gives_nothing_old_though_the_writers_clock_is_fast,
        a_fresh_stream_gives_nothing_old_though_the_readers_own_clock_is_slow,
        a_fresh_stream_that_was_cut_off_gives_a_late_message_whose_first_holders_lost_their_disks,
        a_fresh_stream_does_not_give_what_a_restarted_home_copies_of_its_outage;
    crate::streams::joiners:
        a_stream_that_is_cut_off_unnoticed_has_caught_up_only_after_all_that_it_missed,
        a_shared_stream_takes_no_copy_for_a_retry;
    crate::streams::retries:
        a_shared_stream_passes_a_retry_on_once_whether_it_hears_or_reads_it,
        a_stream_that_begins_after_a_failed_publish_gets_its_prompt_retry,
        a_stream_that_begins_after_an_acknowledged_retry_does_not_give_it,
        a_stream_that_begins_just_before_a_retry_gets_it_whenever_repair_has_copied_the_first_try,
        the_cursors_of_a_stream_that_began_after_a_failed_publish_get_its_retry;
}
