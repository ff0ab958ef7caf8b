//! Puts the program's code on 2 MiB pages, which all nodes of a machine share.
//!
//! A node that has waited for the core finds none of its pages in the TLB, and one packet touches
//! hundreds. See journal/what-a-lone-packet-costs.md.

use std::ops::Range;

const LARGE_PAGE: usize = 2 << 20;

/// Does nothing unless the program was linked for it, as by `scripts/build-profiled.sh`, and the
/// kernel can do it.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[expect(unsafe_code, reason = "no library has a safe call for this advice")]
pub fn advise() {
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
    let Some(code) = aligned_mapping(&maps, advise as fn() as usize) else { return };
    // Only pages that have been read can be joined.
    for advice in [libc::MADV_POPULATE_READ, libc::MADV_COLLAPSE] {
        // SAFETY: the range is mapped, and neither advice changes its contents or its protection.
        unsafe { libc::madvise(code.start as _, code.len(), advice) };
    }
}

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
pub fn advise() {}

/// The mapping that holds `address`, if it begins at a large page both in memory and in its file.
fn aligned_mapping(maps: &str, address: usize) -> Option<Range<usize>> {
    maps.lines().find_map(|line| {
        let mut fields = line.split(' ');
        let ((start, end), offset) = (fields.next()?.split_once('-')?, fields.nth(1)?);
        let [start, end, offset] =
            [start, end, offset].map(|it| usize::from_str_radix(it, 16).ok());
        let (range, offset) = (start?..end?, offset?);
        (range.contains(&address) && (range.start | offset).is_multiple_of(LARGE_PAGE))
            .then_some(range)
    })
}

#[test]
fn only_code_that_was_linked_for_large_pages_is_advised() {
    let maps = "55600000-55a10000 r-xp 00400000 fe:00 7 /usr/bin/ledger post\n\
                56600000-56a10000 r-xp 00401000 fe:00 7 /usr/bin/other\n\
                57601000-57a10000 r-xp 00400000 fe:00 7\nnonsense";
    let found = [0x5570_0000, 0x5670_0000, 0x5770_0000, 1].map(|it| aligned_mapping(maps, it));
    assert_eq!(found, [Some(0x5560_0000..0x55a1_0000), None, None, None]);
}
