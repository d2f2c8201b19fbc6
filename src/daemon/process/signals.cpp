#include "daemon/process/signals.hpp"

#include <sys/signalfd.h>

#include <csignal>

namespace plantain {

Signals::Signals() {
  sigset_t handled;
  ::sigemptyset(&handled);
  for (const int signal : {SIGTERM, SIGINT, SIGHUP, SIGUSR1}) ::sigaddset(&handled, signal);
  ::pthread_sigmask(SIG_BLOCK, &handled, nullptr);
  descriptor_ = FileDescriptor(checked(::signalfd(-1, &handled, SFD_NONBLOCK | SFD_CLOEXEC), "signalfd"));
  // Neither a log reader that has gone nor a limit on file size may end the router.
  for (const int signal : {SIGPIPE, SIGXFSZ}) std::signal(signal, SIG_IGN);
}

std::optional<int> Signals::take() {
  constexpr Duration kEchoTime = 100ms;
  signalfd_siginfo signal{};
  while (::read(descriptor(), &signal, sizeof signal) == sizeof signal) {
    if (signal.ssi_signo != SIGTERM && signal.ssi_signo != SIGINT) return signal.ssi_signo;
    const Instant now = std::chrono::steady_clock::now();
    if (now < echoes_until_) continue;
    echoes_until_ = now + kEchoTime;
    return signal.ssi_signo;
  }
  return std::nullopt;
}

}  // namespace plantain
