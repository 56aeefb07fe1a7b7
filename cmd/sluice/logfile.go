package main

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
	"gopkg.in/natefinch/lumberjack.v2"
)

const (
	logFileMB   = 16
	oldLogFiles = 3
)

// logFile is a log of bounded size. A node's last words, an error or a panic, go
// to standard error, so that is kept pointing at the newest file.
type logFile struct {
	files  lumberjack.Logger
	stderr *os.File
}

func openLogFile(path string, stderr *os.File) (*logFile, error) {
	l := &logFile{lumberjack.Logger{Filename: path, MaxSize: logFileMB, MaxBackups: oldLogFiles}, stderr}
	_, err := l.Write(nil)
	return l, err
}

func (l *logFile) Write(line []byte) (int, error) {
	n, err := l.files.Write(line)
	if err != nil {
		return n, err
	}
	newest, err := os.OpenFile(l.files.Filename, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return n, err
	}
	return n, errors.Join(unix.Dup2(int(newest.Fd()), int(l.stderr.Fd())), newest.Close())
}
