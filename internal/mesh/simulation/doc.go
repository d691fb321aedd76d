// Package simulation holds tests that run many copies of the real protocol.Machine over a simulated network, clock
// and store. A run is a function of its seed:
//
//	go test ./internal/mesh/simulation -run RandomFaults -nodes 1000 -seed 7 -v
package simulation
