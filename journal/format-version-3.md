# Format version 3, and the gaps of the version gate

**Problem.** Many fixes change the result of a metadata command. They take effect together at format version 3. A model that read the
gate found two ways in which 77f9a9b could still apply such a command by its own rules, and keep a different copy of the metadata.

**A connected node that is removed or not yet registered** does not hold the raise back, and only peers of version 1 were checked again.
Checking every peer each 500 ms would leave a window in which the old node fetches the raise and registers. So the transport also
checks on the loop, before each delivery. `TestRaisedFormatVersionExcludesAConnectedPeer`.

**77f9a9b could start on an upgraded directory** and replay it. Raising the checkpoint's version at the raise would allow a return during
an upgrade, but leaves a window between the first new command in the WAL and that checkpoint. The version of `boots` rises at the first
start instead, which has no window and is checked before any file changes. The cost is that an upgraded node cannot return.
`TestRollingUpgradeUnderLoad` starts each earlier release on such a directory.

**The raise** goes to the highest version that all nodes support, so that a mix of 77f9a9b and this program still reaches version 2.
