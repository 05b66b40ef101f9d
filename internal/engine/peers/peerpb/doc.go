// Package peerpb holds the generated messages that nodes exchange beside Raft messages: statuses,
// requests and responses. See docs/formats/peer-transport.md.
package peerpb
