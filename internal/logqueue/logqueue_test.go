package logqueue

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestALineIsWrittenAtOnceWhileTheReaderKeepsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		q := New(&log)
		for lines := 1; lines <= 100; lines++ {
			if _, _ = q.Write([]byte("line\n")); log.String() != strings.Repeat("line\n", lines) {
				t.Fatalf("after %d lines the log is %q", lines, log.String())
			}
		}
	})
}

func TestAStalledReaderCostsOneWaitAndLearnsWhatItMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		q, began := New(writer), time.Now()
		line := strings.Repeat("x", 1023) + "\n"
		kept := 1 + mostBytes/len(line) // the first is in the pipe
		for range kept + 7 {
			_, _ = q.Write([]byte(line))
		}
		if took := time.Since(began); took != writePatience {
			t.Errorf("the writes took %v", took)
		}
		go func() {
			q.Flush()
			_ = writer.Close()
		}()
		log, _ := io.ReadAll(reader)
		notice := strings.TrimPrefix(string(log), strings.Repeat(line, kept))
		if !strings.HasSuffix(notice, " lines=7\n") || strings.Count(notice, "\n") != 1 {
			t.Errorf("the log has %d bytes, and ends with %q", len(log), log[len(log)-120:])
		}
	})
}

func TestFlushGivesUpOnAStalledReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		defer func() { _ = reader.Close() }()
		q := New(writer)
		_, _ = q.Write([]byte("stopping\n"))
		began := time.Now()
		q.Flush()
		if took := time.Since(began); took != flushPatience {
			t.Errorf("Flush took %v", took)
		}
	})
}
