package raftgroup

import (
	"context"
	"fmt"
	"log/slog"
)

// raftLogger passes on what the Raft library says. Its running commentary is
// for debugging, and what it calls debugging is too much even for that.
type raftLogger struct{ logger *slog.Logger }

func (l raftLogger) log(level slog.Level, format string, values ...any) {
	if ctx := context.Background(); l.logger.Enabled(ctx, level) {
		l.logger.Log(ctx, level, "raft", "event", fmt.Sprintf(format, values...))
	}
}

func (raftLogger) Debug(...any)                        {}
func (raftLogger) Debugf(string, ...any)               {}
func (l raftLogger) Info(v ...any)                     { l.Infof("%s", fmt.Sprint(v...)) }
func (l raftLogger) Infof(format string, v ...any)     { l.log(slog.LevelDebug, format, v...) }
func (l raftLogger) Warning(v ...any)                  { l.Info(v...) }
func (l raftLogger) Warningf(format string, v ...any)  { l.Infof(format, v...) }
func (l raftLogger) Error(v ...any)                    { l.Errorf("%s", fmt.Sprint(v...)) }
func (l raftLogger) Errorf(format string, v ...any)    { l.log(slog.LevelError, format, v...) }
func (l raftLogger) Fatal(v ...any)                    { l.Panic(v...) }
func (l raftLogger) Fatalf(format string, v ...any)    { l.Panicf(format, v...) }
func (raftLogger) Panic(v ...any)                      { panic(fmt.Sprint(v...)) }
func (raftLogger) Panicf(format string, values ...any) { panic(fmt.Sprintf(format, values...)) }
