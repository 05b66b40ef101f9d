package leader

import "github.com/hollowmere/fairlog/internal/storage/keyindex"

// recordReplacedFence precedes op's append in its batch. The append replaces the fence of its key in the key index, but
// an upload that ends before the append still needs that fence, also under another leader or after a move.
func (op *operation) recordReplacedFence() {
	t := op.tenant
	draft, page := t.leadership.next.draft, keyindex.EncodeReplacedFence(op.key, op.request.FenceToken, t.assignCommitTime())
	draft.Commands = draft.Commands.ImportKeys(t.logID, page)
}
