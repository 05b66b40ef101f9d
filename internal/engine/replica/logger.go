package replica

import "fmt"

// panicLogger is a raft.Logger that keeps only raft's assertions. The node logs role changes itself.
type panicLogger struct{}

func (panicLogger) Debug(...any)            {}
func (panicLogger) Debugf(string, ...any)   {}
func (panicLogger) Info(...any)             {}
func (panicLogger) Infof(string, ...any)    {}
func (panicLogger) Warning(...any)          {}
func (panicLogger) Warningf(string, ...any) {}
func (panicLogger) Error(...any)            {}
func (panicLogger) Errorf(string, ...any)   {}

func (l panicLogger) Fatal(values ...any)                 { l.Panic(values...) }
func (l panicLogger) Fatalf(format string, values ...any) { l.Panicf(format, values...) }
func (panicLogger) Panic(values ...any)                   { panic(fmt.Sprint(values...)) }
func (panicLogger) Panicf(format string, values ...any)   { panic(fmt.Sprintf(format, values...)) }
