package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"tallowreach.example/echomem/internal/cluster"
)

// readyWithin bounds the wait for a starting node, generously.
const readyWithin = 5 * time.Minute

// Lab is a throwaway cluster of real processes, on free loopback ports and in
// the system's temporary folder.
type Lab struct {
	*cluster.Cluster
	Processes []*cluster.Process // by node
	Launch    cluster.Launch
	// ProfileDir, if set, gets a CPU profile of each node as it stops.
	ProfileDir string

	releasePorts func()
}

// Start founds a lab of the plan's nodes and agents, and returns once all are
// ready. Call Close whether or not it fails.
func (l *Lab) Start(ctx context.Context, plan cluster.Plan) (err error) {
	if _, err := plan.Members(); err != nil {
		return err
	}
	if plan.Port, l.releasePorts, err = cluster.ReservePorts(2 * plan.Nodes); err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "echomem-")
	if err != nil {
		return err
	}
	if l.Cluster, err = l.found(ctx, dir, plan); err != nil {
		return errors.Join(err, os.RemoveAll(dir))
	}
	for _, node := range l.Nodes {
		p, err := l.start(node)
		if err != nil {
			return err
		}
		l.Processes = append(l.Processes, p)
	}
	return waitReady(ctx, l.Processes...)
}

// Measure starts the lab, loads it and closes it.
func (l *Lab) Measure(ctx context.Context, plan cluster.Plan, opts Options) (_ *Report, err error) {
	defer func() { err = errors.Join(err, l.Close()) }()
	began := time.Now()
	if err := l.Start(ctx, plan); err != nil {
		return nil, err
	}
	_, _ = fmt.Fprintf(opts.Progress, "%d nodes ready in %.1f s, in %s\n", len(l.Nodes), time.Since(began).Seconds(), l.Dir)
	return Run(ctx, l.Nodes, opts)
}

// found has the program that will run the nodes make their folders, since it may be another build.
func (l *Lab) found(ctx context.Context, dir string, plan cluster.Plan) (*cluster.Cluster, error) {
	binary, err := l.Launch.Program()
	if err != nil {
		return nil, err
	}
	output, err := exec.CommandContext(ctx, binary, "cluster", "init", "--dir", dir, fmt.Sprint("--nodes=", plan.Nodes), fmt.Sprint("--port=", plan.Port),
		fmt.Sprint("--agents-per-node=", cmp.Or(plan.AgentsPerNode, cluster.DefaultAgentsPerNode))).CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("%s cluster init: %w\n%s", binary, err, output)
	}
	return cluster.Load(dir)
}

// Restart starts a node that has ended, and returns once it is ready.
func (l *Lab) Restart(ctx context.Context, node int) error {
	p, err := l.start(l.Nodes[node])
	if err != nil {
		return err
	}
	l.Processes[node] = p
	return waitReady(ctx, p)
}

func (l *Lab) start(node cluster.Node) (*cluster.Process, error) {
	launch := l.Launch
	if l.ProfileDir != "" {
		profile, err := filepath.Abs(filepath.Join(l.ProfileDir, node.Name+".prof")) // a node starts in another folder
		if err != nil {
			return nil, err
		}
		launch.Args = append([]string{"--cpu-profile", profile}, launch.Args...)
	}
	return l.Cluster.Start(node, launch)
}

func waitReady(ctx context.Context, processes ...*cluster.Process) error {
	ctx, cancel := context.WithTimeoutCause(ctx, readyWithin, fmt.Errorf("not ready within %v", readyWithin))
	defer cancel()
	return cluster.WaitReady(ctx, processes...)
}

// Close stops the nodes and deletes all that they stored.
func (l *Lab) Close() (err error) {
	if l.Cluster != nil {
		err = errors.Join(cluster.StopAll(l.Processes), os.RemoveAll(l.Dir))
	}
	if l.releasePorts != nil {
		l.releasePorts()
	}
	return err
}
