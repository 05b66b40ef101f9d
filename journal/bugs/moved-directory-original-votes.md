# The original of a moved directory voted

**Found by** a model that reviewed the [restart rule](../rollback-limits.md), which had made it a precondition.

**Symptom.** With C down, a copy of B is confirmed on another machine and commits with A. The original, which still has its mark, then starts beside C, and those commits are lost.

**Cause.** The original cannot tell this from a restart, so the copy must not start before every voter has met it.

**Fix.** The directory records its machine ID and the path of its mark. On another machine, neither `confirm-disk` nor `--assume-no-rollback` clears it, also after restarts, until every replica has been cleared there.
On the same machine, the earlier mark is deleted instead: refusing there too would penalize a changed `--runtime-dir`.

**Second fix.** Clones of an image share `/etc/machine-id`, and containers have none or that of their host, so the loss remained for them. The directory now counts as moved unless
the earlier mark is proven gone. In the same boot of the kernel, its path must be on the same mount. After another boot, the machine must have all earlier permanent MAC addresses, and at least one.

| Rejected option | Why |
|---|---|
| The firmware's product UUID | Only root can read it |
| Any common MAC address | A secondary interface can move with the volume |
| Trust the machine ID where no device is visible | It can be part of a container's image |
| The new kernel booted before the directory's last use | It needs right clocks, and misses a machine that was started for the move |

One run each with three processes, in which a private mount namespace gave the copy its own runtime directory, and for the first and last row another boot ID:

| The copy runs | Before | After |
|---|---|---|
| With another MAC address | The acknowledged append is lost | `confirm-disk` is refused |
| In the same kernel | The same | The same |
| With the same MAC address, as after a reboot | It is confirmed | It is confirmed |

**Tests.** `TestMovedDirectoryIsNotConfirmed`, `TestDirectoryCountsAsMovedWhileAnotherMarkCanExist`, `TestDirectoryThatMovesBetweenMachinesOfOneIDLosesNoAppend`, `TestOnlyHardwareAddressesProveAReboot`,
`TestMarkOnAnotherMountOfTheSamePathCountsAsMoved`. It was not run on two real machines or on macOS.

**Cost.** A volume that moves while another zone is down needs that zone or a recovery. So does a node that cannot prove a reboot: in a pod with its own network, or after the replacement of a network device.
`--assume-no-rollback` does not apply then. The operator can state that there is no original with `confirm-disk --no-earlier-mark`, or by deleting `mark-location`. `fairlog dev` deletes it at its start, because its directories move together.

**Open, and inherent.** On a machine that equals the first in all that the process reads, the copy has the inputs of a rebooted node, which `confirm-disk` must start.
The original and C have the inputs of a crash beside a dead A, after which they must serve. `TestDirectoryThatMovesBetweenMachinesOfOneIDAndHardwareAddressLosesNoAppend` is expected to fail.
