// Package logstore maps the offsets of logs to the stored appends in the WAL, tracks which WAL
// segments are live, and copies lasting appends into data files that are sorted by log: from the WAL's
// cache as a rule (sort.go), and otherwise from the disk (planner.go, compaction.go).
//
// New index entries go to a memtable. A table is a sealed memtable or an immutable index file, with one
// section for each log. Flush writes the memtables as index files.
//
// Tables are ordered oldest first. The append at an offset is in the
// first table whose section ends above that offset, so compaction replaces a prefix of a table by
// inserting its output before it. Sections are keyed by incarnation, a number that is not reused
// when a dropped log is filled again.
//
// The manifest has format version 2, and the files 1. docs/formats/offset-index.md specifies each field.
//
//	index file  "FLIX", version, sections (blocks, then block handles), directory, zero padding
//	data file   "FLDA", version, stored appends (package record), zero padding
//	patch file  "FLPA", version, one stored append, which replaces a damaged copy
//	manifest    "FLLM", version, counters, logs, tables, dropped logs, CRC-32C
//
// The manifest holds the CRC-32C of each directory. Each block handle holds its own CRC-32C and that of its
// block. Stored appends carry their own checksums. A file is synced before any manifest lists it, so
// every mismatch is damage, never a torn write.
//
// A Store is deterministic, and its methods must be called on the event loop.
package logstore
