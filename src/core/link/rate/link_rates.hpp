// All that the rest of a link knows of its rate control: facts go in, and paces come out (rule L6).
//
// A link has one rate, so all its workers and classes feed one controller. But an underlay may limit one
// class, and the link's pace would then hold back the other classes too. Such a class gets a controller, and
// so a pace, of its own.
#pragma once

#include <memory>
#include <utility>

#include "core/link/base/shared_part.hpp"
#include "core/link/rate/rate_controller.hpp"
#include "core/link/rate/squeezed_class.hpp"

namespace plantain {

struct ClassPace {
  TrafficClass which = TrafficClass::kDefault;
  double pace = 0;
};

class LinkRates {
 public:
  // Of data in that class, or of a report. Returns the odometer before them.
  std::uint32_t note_sent(std::size_t wire_bytes, std::optional<TrafficClass> traffic_class = {});

  // As in RateController.
  void note_delivery(TrafficClass traffic_class, const Delivery& delivery, Instant now);
  void note_transit(TrafficClass traffic_class, const Transit& transit, Instant now);
  void note_poll(TrafficClass traffic_class, Duration round_trip, Instant now) {
    controller_of(traffic_class).note_poll(traffic_class, round_trip, now);
  }
  // By the link's pace, which has also kept the default class waiting for `default_waited`.
  void note_limited(Duration waited, Duration default_waited, Instant now);
  void note_limited_by_own_pace(TrafficClass traffic_class, Duration waited, Instant now);
  void note_pause();
  void note_busy_host(Instant now);
  // In no silence, and with no socket overflowing. It counts for all workers, since an idle one loses
  // nothing.
  void note_dense_loss(Instant now) { last_dense_loss_ = now; }
  bool has_lately_lost_much(Instant now) const { return now < last_dense_loss_ + kRateMemory; }
  void review(unsigned workers, Instant now);
  // What is sent next tests the link at once, however slow it was found before.
  void lift_pace() {
    for_each_controller([&](RateController& controller) { controller.lift_pace(); });
  }

  struct Paces {
    double link;
    Duration round_trip;  // With no queue.
    std::array<double, kTrafficClasses> own;
  };
  Paces paces() const;
  // The last class but the default one to have waited for a pace of its own, which may since have been
  // lifted.
  ClassPace last_limited() const { return last_limited_; }

  // What the link carries, of the present mix of classes, when a class reaches its own rate. 0 if none has
  // one.
  double rate_of_mix() const;

  // Beyond the usual.
  Duration delay_of(TrafficClass traffic_class) {
    return controller_of(traffic_class).delay_of(traffic_class);
  }

  // Whether this class's losses may be due to a limit of its own.
  bool is_full_apart(TrafficClass traffic_class, Instant now) const;

  // The link's.
  double pace() const { return link_.pace(); }
  double rate() const { return link_.rate(); }
  double proven_rate(double capacity, Instant now) const { return link_.proven_rate(capacity, now); }
  bool suspects_congestion(Instant now) const { return link_.suspects_congestion(now); }
  // Or when a class was, for the first time.
  Instant found_full() const { return std::max(link_.found_full(), set_apart_); }
  // The share that it still lost when the sender slowed down.
  double own_loss() const;
  Duration jitter() const { return link_.jitter(); }

  std::array<SqueezedClass, kTrafficClasses> squeezed;

 private:
  struct Class {
    // Of its first attempts, lately.
    double sent = 0;
    double missing = 0;
    double bytes = 0;  // Delivered, more lately still.
    Instant last_troubled{};
    Instant last_timed{};  // When the latest that has arrived was sent.
    bool queues_alone = false;
    Instant loses_alone_since = kNever;
    std::unique_ptr<RateController> own_controller;
  };

  RateController& controller_of(TrafficClass traffic_class) {
    const std::unique_ptr<RateController>& own = classes_[raw(traffic_class)].own_controller;
    return own ? *own : link_;
  }
  template <typename Visit>
  void for_each_controller(Visit visit) {
    visit(link_);
    for (const Class& each : classes_) {
      if (each.own_controller) visit(*each.own_controller);
    }
  }
  // Whether the link has room if `other` passes while `index` does not.
  bool can_show_room(std::size_t other, std::size_t index) const;
  bool loses_alone(std::size_t index) const;
  bool is_passed_in_a_queue(std::size_t index) const;
  void end_untested_pace(Instant now);

  RateController link_;
  std::array<Class, kTrafficClasses> classes_;
  ClassPace last_limited_;
  Instant last_dense_loss_ = Instant::min();
  Instant reviewed_{};
  Instant set_apart_{};
  // First attempts that the link's controller, and the classes' own, have heard of since `counted_since_`.
  std::size_t heard_by_link_ = 0;
  std::size_t heard_by_own_ = 0;
  Instant counted_since_{};
  bool has_tried_default_ = false;  // It was among the traffic when the link's pace was set.
};

using SharedRates = SharedPart<LinkRates, &LinkSession::Shared::rates>;

}  // namespace plantain
