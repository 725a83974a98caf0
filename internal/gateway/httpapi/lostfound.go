package httpapi

// linkLostNames takes turns with fsck, as both walk all files.
func (x *exchange) linkLostNames() error {
	turn, err := x.fscks.Acquire(x.ctx, x.caller.FlowKey(), 1)
	if err != nil {
		return err
	}
	defer turn.Release()
	report, err := x.Files.LinkLostNames(x.ctx)
	if err != nil {
		return err
	}
	return x.answerReport(report)
}
