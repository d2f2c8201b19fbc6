# The control thread could wait on the kernel, and two queues had no bound

- **Found by** a model's review of the code. No run had shown an outage.
- **Cause.** A reload set the device's MTU on the control thread, which needs the lock that Linux holds while it flushes a large table. And asking by `ioctl` about an interface that is missing makes Linux wait for `modprobe`.
  Tables of exits for the control thread, and reports for a stalled worker, were queued without limit.
- **Fix.** The reloading thread sets the MTU. An interface is looked up by binding a socket to its name. Only the newest table of exits waits, and at most 16,384 reports.
- **Test.** `tests/e2e/process/test_control_thread.py`. The two bounds have none.
- **Cost.** Four more system calls for each port with an interface, when any interface changes.
