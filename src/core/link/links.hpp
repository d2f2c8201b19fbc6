// One worker's ends of all its links: datagrams become records, and records become datagrams.
#pragma once

#include <atomic>
#include <boost/container/small_vector.hpp>
#include <deque>

#include "core/link/data_link.hpp"

namespace plantain {

class Links {
 public:
  Links(const LinkSettings& settings, LinkShell& shell, CounterSet<DatagramDrop>& drops, Counter& incomplete,
        Counter& malformed);

  // All other calls take place at this time.
  void set_time(Instant now) { context_.now = now; }
  Instant now() const { return context_.now; }
  // This worker's socket has dropped datagrams, which says nothing of any link.
  void note_overflow() { context_.overloaded_until = context_.now + kOverloadLasts; }
  // It dropped some just before the datagram that is received next.
  void note_socket_drop() { context_.socket_dropped = context_.now; }
  // It is falling ever further behind what comes, so its neighbours must admit less.
  void note_behind() {
    note_overflow();
    context_.behind_until = context_.now + kReviewInterval;
  }
  // So far, for neighbours that were behind.
  std::uint64_t packets_shed() const { return context_.packets_shed; }
  // When a queue last waited for its link's pace.
  Instant last_paced() const { return context_.last_paced; }

  void install(RouterId self, const PortTable& ports);
  const NextRouters& next_routers() const { return next_routers_; }
  // None without a session, and several if the neighbour has more workers. A port that has a next router
  // has one.
  std::span<DataLink* const> lanes_of(PortNumber port) const {
    if (raw(port) >= by_port_.size()) return {};
    return {by_port_[raw(port)].data(), by_port_[raw(port)].size()};
  }
  // The first of those, or null.
  DataLink* at(PortNumber port) const {
    const std::span<DataLink* const> lanes = lanes_of(port);
    return lanes.empty() ? nullptr : lanes.front();
  }
  void note_new_routes(absl::FunctionRef<bool(PortNumber)> is_avoided);

  // Calls handle(bytes, crossing) for each record that this datagram completes. How long it `waited` in this
  // host is no delay of the link's. Returns how far its stream has come, if it is data.
  template <typename Handle>
  StreamProgress receive(ByteView datagram, std::uint8_t tos, Handle handle, Duration waited = {}) {
    context_.arrived = context_.now - waited;
    context_.ecn = tos & kEcnBits;
    const DataLink::Admission admission = admit(datagram, false, true);
    if (admission.stream == nullptr) return {};
    const auto header = load<DatagramHeader>(datagram.data());
    const Crossing crossing{
        .port = header.to_port,
        .repair_delay = admission.repair_delay,
        .unseen_delay = admission.unseen_delay,
        .is_repair = admission.stream->is_latest_a_repair(),
        .has_signal = is_ecn_signal(tos),
        .is_congested = admission.ecn == kCongestionExperienced,
        .is_ect1 = admission.ecn == kEct1,
        .begins_in = admission.counter,
        .progress = {{header.to_port, header.to_session, header.kind}, admission.stream->settled()}};
    if (!admission.stream->unpack(admission.counter, admission.body, crossing, handle)) malformed_.add();
    return crossing.progress;
  }
  void receive_report(ByteView datagram, bool is_detoured) {
    context_.ecn = 0;
    admit(datagram, is_detoured, false);
  }

  // Sends what is due. Returns when to call again.
  Instant advance();
  std::vector<ReturnedRecord> take_returned() { return std::exchange(context_.returned, {}); }
  std::vector<DetouredReport> take_detoured() { return std::exchange(context_.detoured, {}); }

  // Both are for any thread. The first lane's, or null if the port never had a session.
  const LinkStats* stats(PortNumber port) const { return stats_[raw(port)].load(std::memory_order_acquire); }
  void add_stats_to(LinkStats& total, PortNumber port) const;

 private:
  struct LaneStats : LinkStats {
    std::atomic<LaneStats*> next = nullptr;
  };

  DataLink::Admission admit(ByteView datagram, bool is_detoured, bool may_be_data);
  DataLink* find(const DatagramHeader& header) const;
  void install_port(std::size_t port, const LinkTerms& terms);

  LinkContext context_;
  CounterSet<DatagramDrop>& drops_;
  Counter& incomplete_;
  Counter& malformed_;

  std::deque<LaneStats> stats_store_;  // Outlives the links.
  NextRouters next_routers_{};
  std::vector<boost::container::small_vector<DataLink*, 1>> by_port_;
  std::vector<std::uint64_t>
      last_epochs_;  // By port. No session is taken up twice, or counters would repeat.
  std::vector<std::unique_ptr<DataLink>> links_;  // The retired ones too.
  Instant due_ = kNever;

  std::array<std::atomic<LaneStats*>, kPortSlots> stats_{};
};

}  // namespace plantain
