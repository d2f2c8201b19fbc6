// One worker's queues for one link, a stream for each class, and the pace at which they drain (rules L6 and
// L7).
#pragma once

#include <array>
#include <memory>
#include <optional>

#include "core/link/queue/link_backlog.hpp"
#include "core/link/queue/link_context.hpp"
#include "core/link/queue/pie.hpp"
#include "core/link/queue/sparse_flows.hpp"
#include "core/link/rate/link_rates.hpp"
#include "core/link/rate/pacer.hpp"
#include "core/link/rate/report_budget.hpp"

namespace plantain {

inline constexpr Duration kRefusalSpan = 500ms;

struct ClassQueue {
  OutboundStream stream;
  TrafficClass traffic_class;
  Pacer own_line;  // For a class that the underlay limits apart.
  double own_pace = kUnpaced;
  bool is_guarded = false;   // A packet must be judged before it joins.
  bool is_overfull = false;  // It takes only sparse flows' packets,
  bool is_closed = false;    // or none.
  std::uint64_t bytes_refused = 0;
  double refused_lately = 0;        // Of those, in about the last kRefusalSpan.
  Pie pie;                          // Of this class in all workers,
  std::size_t bytes_elsewhere = 0;  // so it counts the others' queues too.
  SparseFlows sparse_flows;         // While it is guarded.
  SparseShare light_share;
  bool spares_small_flows = false;  // Its strands lose, though the link answers.
  LargeFlows large_flows;           // While it does.
  Turn poll_turn;
  std::uint32_t size_findings = 0;  // Those of the link that it has heeded.
};

class LinkQueues {
 public:
  using Send =
      absl::FunctionRef<void(ClassQueue&, double most_bytes, bool closed_only, std::size_t& wire_bytes)>;

  LinkQueues(LinkContext& context, const LinkSession& session, unsigned lane_index);

  void set_capacity(double capacity) { capacity_ = capacity; }
  void set_neighbor_lateness(Duration lateness);
  Instant last_sent() const { return last_sent_; }
  bool is_neighbor_late() const { return between_sendings_ > 0ns; }
  void limit_datagram_size(std::size_t size);
  // Once every kReviewInterval. The link carries `rate`, and if it is strained is taken to carry no more.
  void review(double rate, bool is_strained, std::uint64_t repairs_so_far);
  // Whether it has a backlog behind the stated capacity, and not behind a pace that may be wrong.
  bool waits_for_capacity();
  std::size_t datagram_size() const { return datagram_size_; }
  // `loss` is the share of its datagrams that the link loses.
  bool takes_frames(ClassQueue& queue, double loss) const;

  ClassQueue& of(TrafficClass traffic_class) {
    std::unique_ptr<ClassQueue>& queue = queues_[raw(traffic_class)];
    return queue ? *queue : make(traffic_class);
  }
  ClassQueue* find(TrafficClass traffic_class) const { return queues_[raw(traffic_class)].get(); }
  template <typename Visit>
  void for_each(Visit visit) const {
    for (const auto& queue : queues_) {
      if (queue) visit(*queue);
    }
  }

  // Until when what waits should gather for a late neighbour, if it should.
  std::optional<Instant> gathers_until() const;
  // Calls `send` with each queue whose turn it is, while the pace allows. Returns when to call again, if
  // ever.
  Instant drain(bool closed_only, Send send);
  // For bytes that left without waiting.
  void charge(std::size_t wire_bytes);
  // Decides which queues must drop or mark. What gathers while the link is silent is no sign that it is full.
  void guard(bool is_silent, bool is_swamped);

 private:
  ClassQueue& make(TrafficClass traffic_class);
  double own_allowance(const ClassQueue& queue) const;
  Instant next_own_turn();
  void size_datagrams(double rate);
  std::size_t largest_datagram() const;
  bool must_yield(ClassQueue& queue) const;
  ClassQueue* next_in_turn(bool closed_only);
  LinkBacklog::Total share_backlog(double rate);

  LinkContext& context_;
  unsigned lane_index_;
  SharedRates rates_;
  SharedBacklog backlog_;
  PortNumber port_;
  StrandUse strands_;
  std::size_t datagram_size_;
  std::array<std::unique_ptr<ClassQueue>, kTrafficClasses> queues_;
  ClassTurns turns_;
  std::uint64_t repairs_ = 0;
  bool has_room_ = false;       // At its capacity.
  bool is_in_backlog_ = false;  // It knows of something that waits here.
  Duration between_sendings_{};
  Instant last_sent_{};
  double best_rate_ = 0;

  double capacity_ = kUnpaced;
  double known_rate_ = kUnpaced;  // At the last review.
  std::shared_ptr<LinkSession::Shared> shared_;
  Pacer line_{shared_->line_free_at};
};

}  // namespace plantain
