// What a router keeps on disk: how far its sequence numbers may have gone, and what an operator has drained.
// The control thread calls this; all file access happens on a thread of its own, and a failure is only
// logged.
#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <set>

#include "common/base/ids.hpp"
#include "daemon/shell/background_thread.hpp"

namespace plantain {

class StateFolder {
 public:
  // Reads the folder, but takes it as empty if the disk does not answer within a second.
  explicit StateFolder(const std::filesystem::path& folder);

  Sequence reservation_at_start() const { return reservation_at_start_; }
  void store_reservation(Sequence limit);

  // By port. PortNumber::kNone stands for the whole router.
  const std::set<PortNumber>& drains() const { return drains_; }
  void store_drain(PortNumber port, bool drained);

  std::uint64_t failures() const;

 private:
  struct Disk;

  std::shared_ptr<Disk> disk_;  // Shared, since a stuck thread may outlive this object.
  BackgroundThread thread_;
  Sequence reservation_at_start_{};
  std::set<PortNumber> drains_;
};

}  // namespace plantain
