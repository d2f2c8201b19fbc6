// What a router keeps on disk: how far its sequence numbers may have gone, and what an operator has drained.
// The control thread calls this; all file access happens on a thread of its own, so a failure stops
// nothing.
#pragma once

#include <atomic>
#include <filesystem>
#include <future>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "common/base/ids.hpp"
#include "common/base/time.hpp"
#include "daemon/process/background_thread.hpp"
#include "daemon/state/drain.hpp"

namespace plantain {

class StateFolder {
 public:
  // Why it could not be stored, if so.
  using Outcome = std::shared_future<std::optional<std::string>>;

  // Reads the folder. It waits `patience` for the drains, and a second more for the sequence, which a router
  // can do without.
  StateFolder(const std::filesystem::path& folder, Duration patience);
  ~StateFolder();

  Sequence reservation_at_start() const { return reservation_at_start_; }
  void store_reservation(Sequence limit);

  std::set<Drain> drains() const;
  // If it fails, advance() tries again until it is stored.
  Outcome store_drain(Drain drain, bool drained);
  // The disk has not told of the drains yet, and no operator has set this one since.
  bool is_unknown(Drain drain) const { return is_unread() && !is_drained_.contains(drain); }
  bool is_unread() const { return unread_.valid(); }
  // Returns the drains once, if a slow disk has only now told of them. Cheap enough to call at every turn.
  std::optional<std::set<Drain>> advance(Instant now);

  std::uint64_t failures() const;

 private:
  struct Disk;

  // Returns the drains that nobody has changed since the start.
  std::optional<std::set<Drain>> adopt_what_was_read();
  void retry_drains();

  std::shared_ptr<Disk> disk_;  // Shared, since a stuck thread may outlive this object.
  BackgroundThread thread_;
  Sequence reservation_at_start_{};
  std::future<std::set<Drain>> unread_;
  std::map<Drain, bool> is_drained_;
  Instant next_retry_{};
};

}  // namespace plantain
