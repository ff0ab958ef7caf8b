//! HTTP, WebSocket, IRC and the web pages of a node.
