//! The core of a node, without IO.
