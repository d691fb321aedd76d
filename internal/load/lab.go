package load

import (
	"context"
	"errors"
	"fmt"
	"os"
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

// Start founds the lab and returns once all its nodes are ready. Call Close
// whether or not it fails.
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
	if l.Cluster, err = cluster.Init(dir, plan); err != nil {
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
		launch.Args = append([]string{"--cpu-profile", filepath.Join(l.ProfileDir, node.Name+".prof")}, launch.Args...)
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
