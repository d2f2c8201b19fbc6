# A child process reordered the workers' sockets

**Problem.** A test of borders with two workers failed in 4 of 80 runs on a busy host. One router dropped all of a lane's data as `wrong_worker`, from its start and for good. Its links looked lossy, so the first guess was a fault in their repair.

**Cause.** The steering program picks a socket by its place in the order of binding. Each worker bound one socket to learn its buffer's size, closed it, and bound its own. Meanwhile another thread was starting `plantain-watch`, and that child held a copy of the closed socket for a moment. When Linux then took it out of the group, it moved the last socket to its place.

**Fix.** A socket that shares its port is kept. The watcher is first started on the thread that goes on to make the sockets, since a port's very first one must still be closed and bound again. After that, 160 runs of 160 passed.
