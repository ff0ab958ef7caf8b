//! Local clusters, load, adversaries and the promise checker.
