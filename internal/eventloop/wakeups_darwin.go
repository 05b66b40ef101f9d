package eventloop

// wakeupTuner does nothing outside Linux.
type wakeupTuner struct{}

func (*wakeupTuner) recordBatch() {}
