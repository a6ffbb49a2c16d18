package etcd

import (
	"context"
	"log/slog"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// Logger sends etcd's errors to log. Its warnings come many times a second while a node is
// down, and Status says the same more plainly, so they are shown at debug level only.
func Logger(log *slog.Logger) *zap.Logger {
	encoder := zapcore.NewConsoleEncoder(zapcore.EncoderConfig{MessageKey: "msg", SkipLineEnding: true})
	at := func(level slog.Level, takes zap.LevelEnablerFunc) zapcore.Core {
		if !log.Enabled(context.Background(), level) {
			return zapcore.NewNopCore()
		}
		return zapcore.NewCore(encoder, zapcore.AddSync(slog.NewLogLogger(log.With("from", "etcd").Handler(), level).Writer()), takes)
	}
	return zap.New(zapcore.NewTee(
		at(slog.LevelError, func(l zapcore.Level) bool { return l >= zap.ErrorLevel }),
		at(slog.LevelDebug, func(l zapcore.Level) bool { return l == zap.InfoLevel || l == zap.WarnLevel }),
	))
}
