//! The charter, invitations and the store directory.
