use std::path::Path;

use checker::plan::Plan;
use checker::workload::Workload;

#[test]
fn every_shipped_workload_is_valid() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    for entry in folder.read_dir().unwrap() {
        let path = entry.unwrap().path();
        if let Some(rooms) = lab::rooms::Workload::load(&path).unwrap() {
            rooms.validate().unwrap();
            continue;
        }
        match lab::community::Workload::load(&path).unwrap() {
            Some(community) => community.validate().unwrap(),
            None => _ = Plan::new(Workload::load(&path).unwrap()).unwrap(),
        }
    }
}
