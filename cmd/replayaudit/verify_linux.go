package main

import "syscall"

// A verifier's job must not outlive this command, or a restart would have two of them writing one copy.
func init() { ownGroup.Pdeathsig = syscall.SIGTERM }
