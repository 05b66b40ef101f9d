# `fairlog dev` could not restart after a removal

**Found by** a model that tested the operator's tools.

**Symptom.** The removed node exited at its start, so dev stopped all nodes, at every later start too.

**Cause.** Dev starts the nodes of `cluster.yaml`, and any exit failed the start.

**Fix.** A node that exits because it was removed is left out of the cluster and of `cluster.json`. A start that times out now lists the status's problems,
such as a node that was added by hand and is down. Dev does not start such a node, whose command it does not know.

**Test.** `TestDevRestartsItsClusterWithoutARemovedNode`.

**Cost.** None.
