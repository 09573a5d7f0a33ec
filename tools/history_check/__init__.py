"""Records what API clients observe during faults, and checks it against the promises."""
