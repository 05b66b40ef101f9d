# Format version 5

Consumers, key rotation and the backups of floors were written for format version 4 while c141ecf was the last release. Then 2c5a5ba7 was released with version 4 and without them,
so a cluster with its nodes would have used them at once. A model compared every replicated command, peer message and stored object with that release.

| Change | What 2c5a5ba7 would do | Now |
|---|---|---|
| The command that sets a consumer | Stop at the unknown kind | Needs version 5 |
| Activating and retiring a key, the key in a forwarded token's ID | Refuse the command, and miss the token's revocation | Need version 5 |
| The scope `consume` | Refuse the whole token | `CreateToken` refuses it below version 5 |
| Applying a renewal of streams stored backups, and digests in floors | Take a copied floor for a replaced fence, so a restore gives version 0 | The command is an import again. The leader adds backups only to a log that already needs version 5 |
| A floor of version 4 has no backup | Nothing, but a recovery by this release would reset its successor to 0, and repeat versions | Its successors have no backup either, and are kept. Such a stream can skip versions, as in 2c5a5ba7 |
| A source replaces its snapshot if the caller's `max_stream_expiry` is too low | Send 0, and so get a new snapshot at the last key page of each log with expired streams | Only from version 5 |
| Archived descriptors with consumers | Restore the log without them, and exit with 0 | Such an object has version 3 |
| The data directory, whose `boots` file still had version 4. The comparison missed it, and the upgrade test found it | Open it, and drop the consumers at its next checkpoint | That file has version 5 |
| `move_targets`, a token's `key_id`, flush times in acknowledgments, new usage events | Ignore them. None is in the metadata's checksum, or applied by another node | Unchanged |

The fixture `version-4` had been written by the unreleased code, with consumers. The engine of 2c5a5ba7 has now written it. Version 5 gets its fixture when it is released.
