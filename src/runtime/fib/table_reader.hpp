// Reads one IP version's routes of a kernel table, a batch at a time, while they change.
//
// A batch is a true picture of one stretch of the table. But Linux finds its place for the next by counting,
// so after a change it may pass over routes, and does not say so. What lies between two batches then stays in
// doubt, and the table is read again in batches of another size.
#pragma once

#include <array>
#include <map>
#include <set>

#include "runtime/netlink/netlink.hpp"

namespace plantain {

// A prefix's place in the order in which Linux lists routes, or a place between two.
struct DumpPosition {
  IpAddress address;  // An IPv4 prefix's first, and an IPv6 prefix's last.
  std::int16_t rank = 0;

  static DumpPosition of(const IpPrefix& prefix);
  // Of an IPv6 prefix's routes that select by source. They are listed before every prefix inside it.
  static DumpPosition by_source(const IpPrefix& prefix);
  static DumpPosition of(const RouteMessage& message);
  static DumpPosition start_of(IpFamily family);
  static DumpPosition end_of(IpFamily family);
  bool is_by_source() const;
  IpPrefix prefix() const;
  DumpPosition next() const { return {address, std::int16_t(rank + 1)}; }
  auto operator<=>(const DumpPosition&) const = default;
};

struct DumpStretch {
  DumpPosition from;
  DumpPosition until;  // Not included.

  bool contains(const DumpPosition& position) const { return from <= position && position < until; }
};

// The stretches of one IP version's routes that a reading has yet to see. At first that is everything.
class DumpGaps {
 public:
  explicit DumpGaps(IpFamily family)
      : gaps_{{DumpPosition::start_of(family), DumpPosition::end_of(family)}} {}

  void close(const DumpStretch& stretch);
  bool empty() const { return gaps_.empty(); }
  // Both ends are included.
  bool has_any(const DumpPosition& first, const DumpPosition& last) const;

 private:
  std::vector<DumpStretch> gaps_;  // In order.
};

class TableReader {
 public:
  // As of the last notice that was noted.
  struct Findings {
    DumpStretch stretch;
    std::map<DumpPosition, KernelRoutes> found;   // All that there is in the stretch, but for `unsure`.
    std::map<DumpPosition, KernelRoutes> unsure;  // These prefixes may have other routes too.
  };

  // Everything is in doubt at first.
  TableReader(std::uint32_t table, IpFamily family) : table_(table), family_(family) {}

  // Routes may have changed without notice.
  void doubt();
  // They have, and the outcome is known. A reading should confirm it, but need not be soon.
  void suspect() { is_suspected_ = true; }
  bool is_suspected() const { return is_suspected_; }
  void note(const RouteMessage& notice);
  // What is on its way about that interface's routes is out of date.
  void note_change_of(int interface);
  bool is_in_doubt() const { return !gaps_.empty(); }
  bool is_due(Instant now) const { return is_in_doubt() && now >= rest_until_; }
  // One step. Every notice that was sent before the last step ended must have been noted.
  Findings read();

  Instant last_read() const { return last_read_; }
  // The CPU time spent on the last doubt.
  Duration effort() const { return effort_; }

 private:
  struct Pass {
    RouteDump dump;
    std::optional<DumpPosition> reached;        // Null after a break.
    std::map<DumpPosition, KernelRoutes> held;  // The last batch's last prefix, which may go on in the next.
    bool was_full = true;
    bool is_disturbed = false;
    // Those that the batch in hand, or what is held, may be older than. The newest come last.
    std::array<std::vector<RouteMessage>, 3> notices;
  };

  void begin_pass();
  Findings take_batch(Pass& pass);
  bool is_outdated(const RouteDump::Batch& batch, const Pass& pass) const;
  void catch_up(const Pass& pass, Findings& findings) const;

  std::uint32_t table_;
  IpFamily family_;
  DumpGaps gaps_{family_};
  std::optional<Pass> pass_;
  bool is_suspected_ = false;
  // Since the last step.
  bool is_doubt_new_ = true;
  std::set<int> changed_interfaces_;
  unsigned passes_ = 0;
  unsigned passes_for_doubt_ = 0;
  Instant rest_until_{};
  Instant last_read_{};
  Duration effort_{};
};

}  // namespace plantain
