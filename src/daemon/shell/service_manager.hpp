#pragma once

namespace plantain {

// Tells systemd, if it started this process, that the sockets and the TUN device exist. See sd_notify(3).
void report_ready();

}  // namespace plantain
