//! Names, invitations that outlast a store, and stores that are given no address.

use std::fs;

use crate::{Network, at, config};

#[test]
fn names_stay_in_the_config_and_a_store_without_an_address_is_listed() {
    let mut network = Network::running();
    let named = |port: u16| format!("localhost:{port}");
    let (own, way_in) = (named(network.ports[3]), named(network.ports[1]));
    network.join(3, &format!("op1.json --address {own} --bootstrap {way_in} --store 50MB"));
    assert!([own, way_in].iter().all(|it| network.read(&config(3)).contains(it)));
    network.join(4, &format!("op2.json --listen {} --store 50MB", network.address(4)));
    for n in [3, 4] {
        network.start(n);
        network.await_ready(n);
        assert_eq!(network.json(n, "status")[0]["address"]["given_out"][0], network.address(n));
    }
    network.await_output(&at(0, "status --json"), |it| it.contains(r#""stores":5"#));
}

#[test]
fn an_invitation_outlasts_the_store_of_its_inviter() {
    let mut network = Network::running();
    network.await_output("--version", |_| network.path("n0/known-stores").exists());
    network.ok(&at(0, "invite ada --from founder.json"));
    network.running.remove(&0);
    network.join(3, "ada.json");
    network.start(3);
    network.await_output(&at(3, "status --json"), |it| it.contains(r#""stores":3"#));
}

#[test]
fn doctor_blames_nothing_on_a_sound_node_whose_api_uses_tls() {
    let mut network = Network::running();
    let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    fs::write(network.path("n1/fullchain.pem"), made.cert.pem()).unwrap();
    node::files::write_private(
        &network.path("n1/privkey.pem"),
        made.signing_key.serialize_pem().as_bytes(),
    )
    .unwrap();
    network.running.remove(&1);
    network.edit(&config(1), "# tls = ", "tls = ");
    network.start(1);
    let report = network.await_output(&at(1, "doctor"), |it| it.contains("the node runs at UDP"));
    assert!(report.contains("add --api https://NAME"), "{report}");
}
