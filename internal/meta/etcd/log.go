package etcd

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"syscall"

	"go.uber.org/zap/zapcore"
)

// slogCore passes etcd's log on to the node's. Even its errors are routine, as
// members come and go, so all but what ends the process is logged for debugging.
type slogCore struct {
	logger *slog.Logger
	// restart is Config.Restart.
	restart func()
}

// lacksDescriptors reads a text, since etcd does not always wrap errors.
func lacksDescriptors(failure string) bool { return strings.Contains(failure, syscall.EMFILE.Error()) }

func lacksSpace(failure string) bool { return strings.Contains(failure, syscall.ENOSPC.Error()) }

func slogLevel(level zapcore.Level) slog.Level {
	if level > zapcore.ErrorLevel {
		return slog.LevelError
	}
	return slog.LevelDebug
}

func (c slogCore) Enabled(level zapcore.Level) bool {
	return level >= zapcore.InfoLevel && c.logger.Enabled(context.Background(), slogLevel(level))
}

func (c slogCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if c.Enabled(entry.Level) {
		return checked.AddCore(entry, c)
	}
	return checked
}

func (c slogCore) With(fields []zapcore.Field) zapcore.Core {
	return slogCore{c.logger.With(attributes(fields)...), c.restart}
}

func (c slogCore) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	c.logger.Log(context.Background(), slogLevel(entry.Level), "etcd: "+entry.Message, attributes(fields)...)
	if entry.Level <= zapcore.ErrorLevel || c.restart == nil {
		return nil
	}
	if failure := entry.Message + fmt.Sprint(attributes(fields)...); lacksDescriptors(failure) || lacksSpace(failure) {
		c.restart()
	}
	return nil
}

func (slogCore) Sync() error { return nil }

func attributes(fields []zapcore.Field) (args []any) {
	encoder := zapcore.NewMapObjectEncoder()
	for _, field := range fields {
		field.AddTo(encoder)
		args = append(args, field.Key, encoder.Fields[field.Key])
	}
	return args
}
