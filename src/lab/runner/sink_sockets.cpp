#include "lab/runner/sink_sockets.hpp"

namespace plantain {
namespace {

constexpr std::size_t kBatchMessages = 32;

}  // namespace

SinkSockets::SinkSockets(const Placement& placement, std::span<const RouterIndex> routers)
    : poller_(checked(epoll_create1(EPOLL_CLOEXEC), "cannot poll")),
      ready_(routers.size()),
      batch_(kBatchMessages, kMaxUdpPayload) {
  for (const RouterIndex router : routers) {
    epoll_event event{.events = EPOLLIN, .data = {.u64 = sinks_.size()}};
    sinks_.push_back({router, UdpSocket(placement.sink(router))});
    checked(epoll_ctl(poller_.get(), EPOLL_CTL_ADD, sinks_.back().socket.descriptor(), &event),
            "cannot poll");
  }
}

std::uint64_t SinkSockets::overflows() const {
  std::uint64_t total = 0;
  for (const Sink& sink : sinks_) total += sink.socket.drops();
  return total;
}

}  // namespace plantain
