#include "runtime/udp/arrival_merger.hpp"

#include <sys/epoll.h>

#include <array>

namespace plantain {
namespace {

constexpr std::size_t kHeldPerSocket = 4;

}  // namespace

ArrivalMerger::Queue::Queue(UdpSocket& source)
    : socket(source), batch(kHeldPerSocket, kLongestMessage, Senders::kIgnored) {}

ArrivalMerger::ArrivalMerger(std::span<UdpSocket> sockets)
    : poller_(checked(::epoll_create1(EPOLL_CLOEXEC), "epoll_create1")) {
  for (UdpSocket& socket : sockets) {
    epoll_event event{EPOLLIN, {.u64 = queues_.size()}};
    checked(::epoll_ctl(descriptor(), EPOLL_CTL_ADD, socket.descriptor(), &event), "epoll_ctl");
    queues_.emplace_back(socket);
  }
}

Received ArrivalMerger::receive() {
  if (readable_.none()) find_readable();
  for (std::size_t i = 0; i < queues_.size(); ++i) {
    Queue& queue = queues_[i];
    if (readable_[i] && queue.held.empty()) queue.held = queue.socket.receive(queue.batch);
  }
  // Asked after the reads, so whatever came before a held message is held too, or in a readable socket.
  find_readable();
  merged_.clear();
  while (Queue* queue = next_in_order()) {
    merged_.push_back(queue->held.front());
    queue->held = queue->held.subspan(1);
  }
  return {merged_, readable_.any()};
}

void ArrivalMerger::find_readable() {
  std::array<epoll_event, kMostSockets> events;
  const int count = ::epoll_wait(descriptor(), events.data(), events.size(), 0);
  readable_.reset();
  for (int i = 0; i < count; ++i) readable_.set(events[i].data.u64);
}

// Null if nothing is held, or if an unread message could be older.
ArrivalMerger::Queue* ArrivalMerger::next_in_order() {
  Queue* oldest = nullptr;
  for (std::size_t i = 0; i < queues_.size(); ++i) {
    Queue& queue = queues_[i];
    if (queue.held.empty()) {
      if (readable_[i]) return nullptr;
    } else if (oldest == nullptr || queue.held.front().arrival < oldest->held.front().arrival) {
      oldest = &queue;
    }
  }
  return oldest;
}

}  // namespace plantain
