// Package test checks whole labs of real processes from outside, through the
// program's commands and HTTP API alone. docs/internals/checking.md says which test
// holds which promise, and how to run the long ones.
package test
