package main

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"
)

// In a container whose first process reaps no orphans, a command that has ended keeps its id for good.
func TestACommandThatHasEndedKeepsNoTurnThoughNobodyReapsIt(t *testing.T) {
	t.Parallel()
	ended := exec.Command("true")
	must(t, ended.Start())
	defer func() { must(t, ended.Wait()) }()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	keeper := exec.CommandContext(ctx, "sh", "-c", keepTurn)
	keeper.Stdin = strings.NewReader(fmt.Sprintln(ended.Process.Pid))
	must(t, keeper.Run())
}
