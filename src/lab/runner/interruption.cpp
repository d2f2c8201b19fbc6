#include "lab/runner/interruption.hpp"

#include <poll.h>
#include <sys/signalfd.h>

#include <algorithm>
#include <array>

namespace plantain {

Interruption::Interruption() {
  sigset_t wanted;
  sigemptyset(&wanted);
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) {
    // A signal that is ignored, as under nohup, stays so.
    struct sigaction action {};
    sigaction(number, nullptr, &action);
    if (action.sa_handler != SIG_IGN) sigaddset(&wanted, number);
  }
  pthread_sigmask(SIG_BLOCK, &wanted, &earlier_);
  signals_ = FileDescriptor(checked(signalfd(-1, &wanted, SFD_CLOEXEC), "cannot watch for signals"));
}

Interruption::~Interruption() { pthread_sigmask(SIG_SETMASK, &earlier_, nullptr); }

bool Interruption::sleep_until(Instant time, int descriptor) const {
  std::array<pollfd, 2> watched{{{signals_.get(), POLLIN, 0}, {descriptor, POLLIN, 0}}};
  do {
    const timespec timeout = timeout_until(time, now());
    ppoll(watched.data(), watched.size(), &timeout, nullptr);
    signalfd_siginfo taken{};
    if (watched[0].revents != 0 && read(signals_.get(), &taken, sizeof taken) > 0) throw Interrupted();
  } while (watched[1].revents == 0 && now() < time);
  return watched[1].revents != 0;
}

}  // namespace plantain
