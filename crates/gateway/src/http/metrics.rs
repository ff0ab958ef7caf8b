//! `/metrics`: every number of `/v1/status`, each peer's account and each operator's use, as Prometheus text.

use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use ledger::{OperatorReport, PeerReport};
use serde_json::{Value, json};

use super::error::Result;
use super::extract::Monitor;

const PREFIX: &str = "ledgerpost";
/// A field of a peer, and the kind of its metric.
const PEER_FIELDS: [(&str, &str); 7] = [
    ("connected", "gauge"),
    ("balance", "gauge"),
    ("unsigned", "gauge"),
    ("soft_limit", "gauge"),
    ("hard_limit", "gauge"),
    ("throttled_total", "counter"),
    ("refused_total", "counter"),
];

/// The path of a number in an operator's report, and the kind of its metric.
const OPERATOR_FIELDS: [(&str, &str); 7] = [
    ("/stores", "gauge"),
    ("/took", "counter"),
    ("/gave", "counter"),
    ("/disk/used", "gauge"),
    ("/disk/limit", "gauge"),
    ("/traffic/used", "gauge"),
    ("/traffic/limit", "gauge"),
];
/// A store meets every operator of the network, so only the heaviest get series.
const MAX_OPERATORS: usize = 100;

pub async fn metrics(Monitor(chat): Monitor) -> Result<impl IntoResponse> {
    let service = &chat.service;
    let (report, peers, uses) =
        tokio::try_join!(service.report(|| chat.fault()), service.peers(), service.operators())?;
    let mut text = Exposition::default();
    text.status(report);
    text.peers(&peers);
    text.operators(&uses.operators);
    Ok(([(CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], text.0))
}

#[derive(Default)]
struct Exposition(String);

impl Exposition {
    fn status(&mut self, mut report: Value) {
        for (name, value) in report["counters"].take().as_object().into_iter().flatten() {
            self.family(&format!("{PREFIX}_{name}_total"), "counter", [(String::new(), value)]);
        }
        // A version has dots, which no name may have.
        let versions = report["versions"]["peers"].take();
        let versions = versions.as_object().into_iter().flatten();
        let samples = versions.map(|(it, peers)| (format!("{{version={}}}", json!(it)), peers));
        self.family(&format!("{PREFIX}_versions_peers"), "gauge", samples);
        report["ready"] = report["not_ready"].is_null().into();
        self.gauges(PREFIX, &report);
        let labels = format!("{{state={}}}", report["standing"]["state"]);
        self.family(&format!("{PREFIX}_standing"), "gauge", [(labels, &Value::Bool(true))]);
    }

    /// Names each number by its path. A list counts as its length.
    fn gauges(&mut self, name: &str, value: &Value) {
        match value {
            Value::Object(fields) => {
                for (field, value) in fields {
                    self.gauges(&format!("{name}_{field}"), value);
                }
            }
            Value::Array(items) => self.gauges(name, &items.len().into()),
            Value::Number(_) | Value::Bool(_) => {
                self.family(name, "gauge", [(String::new(), value)]);
            }
            Value::Null | Value::String(_) => {}
        }
    }

    fn peers(&mut self, peers: &[PeerReport]) {
        let peers: Vec<Value> = peers.iter().map(|peer| json!(peer)).collect();
        // Ids and standings are plain words, which JSON quotes just as a label needs.
        for (field, kind) in PEER_FIELDS {
            let samples = peers.iter().map(|p| (format!("{{peer={}}}", p["id"]), &p[field]));
            self.family(&format!("{PREFIX}_peer_{field}"), kind, samples);
        }
        let labels =
            |peer: &Value| format!("{{peer={},standing={}}}", peer["id"], peer["standing"]);
        let samples = peers.iter().map(|peer| (labels(peer), &Value::Bool(true)));
        self.family(&format!("{PREFIX}_peer_standing"), "gauge", samples);
    }

    fn operators(&mut self, operators: &[OperatorReport]) {
        // The ledger takes no name with a quote, a backslash or a line break in it.
        let labels = |it: &OperatorReport| {
            format!(r#"operator="{}",name="{}""#, it.id, it.name.as_deref().unwrap_or_default())
        };
        let all: Vec<_> =
            operators.iter().take(MAX_OPERATORS).map(|it| (labels(it), json!(it))).collect();
        for (path, kind) in OPERATOR_FIELDS {
            let samples =
                all.iter().filter_map(|(of, it)| Some((format!("{{{of}}}"), it.pointer(path)?)));
            let suffix = if kind == "counter" { "_total" } else { "" };
            self.family(
                &format!("{PREFIX}_operator{}{suffix}", path.replace('/', "_")),
                kind,
                samples,
            );
        }
        let labels = |(of, it): &(String, Value)| format!("{{{of},standing={}}}", it["standing"]);
        let samples = all.iter().map(|it| (labels(it), &Value::Bool(true)));
        self.family(&format!("{PREFIX}_operator_standing"), "gauge", samples);
    }

    fn family<'a>(
        &mut self,
        name: &str,
        kind: &str,
        samples: impl IntoIterator<Item = (String, &'a Value)>,
    ) {
        self.0 += &format!("# TYPE {name} {kind}\n");
        for (labels, value) in samples {
            let value = value.as_bool().map_or_else(|| value.clone(), |on| u8::from(on).into());
            self.0 += &format!("{name}{labels} {value}\n");
        }
    }
}
