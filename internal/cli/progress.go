package cli

import (
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/term"
)

// progressDelay keeps short work from flashing a bar.
const progressDelay = 300 * time.Millisecond

// progress shows long work on a terminal, and nothing anywhere else.
type progress struct {
	container *mpb.Progress
	bar       *mpb.Bar
}

// transferProgress shows bytes moving. A total of zero or less is unknown.
func transferProgress(cmd *cobra.Command, label string, total int64) progress {
	if total <= 0 {
		return startProgress(cmd, label, 0, mpb.SpinnerStyle(),
			decor.CurrentKibiByte("% .1f  "), decor.AverageSpeed(decor.SizeB1024(0), "% .1f"))
	}
	return startProgress(cmd, label, total, mpb.BarStyle(), decor.CountersKibiByte("% .1f / % .1f  "),
		decor.AverageSpeed(decor.SizeB1024(0), "% .1f  "), decor.AverageETA(decor.ET_STYLE_GO))
}

// countProgress shows things being done.
func countProgress(cmd *cobra.Command, label string, total int64) progress {
	return startProgress(cmd, label, total, mpb.BarStyle(), decor.CountersNoUnit("%d / %d  "), decor.AverageETA(decor.ET_STYLE_GO))
}

// waitProgress shows that the cluster is at work.
func waitProgress(cmd *cobra.Command, label string) progress {
	return startProgress(cmd, label, 0, mpb.SpinnerStyle(), decor.Elapsed(decor.ET_STYLE_GO))
}

func startProgress(cmd *cobra.Command, label string, total int64, style mpb.BarFillerBuilder, figures ...decor.Decorator) progress {
	if !isTerminal(cmd.ErrOrStderr()) {
		return progress{}
	}
	shown := make(chan any)
	time.AfterFunc(progressDelay, func() { close(shown) })
	container := mpb.New(mpb.WithOutput(cmd.ErrOrStderr()), mpb.WithRenderDelay(shown))
	width := 30
	if total == 0 {
		width = 1
	}
	return progress{container, container.New(total, style, mpb.BarWidth(width), mpb.BarRemoveOnComplete(),
		mpb.PrependDecorators(decor.Name(label)), mpb.AppendDecorators(figures...))}
}

func (p progress) set(done int64) {
	if p.bar != nil {
		p.bar.SetCurrent(done)
	}
}

func (p progress) add(done int64) {
	if p.bar != nil {
		p.bar.IncrInt64(done)
	}
}

// Write counts bytes as done.
func (p progress) Write(data []byte) (int, error) {
	if p.bar != nil {
		p.bar.IncrBy(len(data))
	}
	return len(data), nil
}

// finish takes the bar off the screen.
func (p progress) finish() {
	if p.bar != nil {
		p.bar.Abort(true)
		p.container.Wait()
	}
}

func isTerminal(w io.Writer) bool {
	file, ok := w.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}
