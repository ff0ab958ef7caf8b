//! Countersigned accounts between neighbours, and who is served. No IO.
