// Keeps a withdrawn prefix in the table until the rest of its owner's change has been read (rule T7). What
// replaces it may be in another part, which was lost or has yet to come.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "common/base/time.hpp"
#include "core/forward/prefix_table.hpp"
#include "core/wire/advert.hpp"

namespace plantain {

// For parts that are missing. It outlasts a resend, and leaves half of the time that recovery may take.
inline constexpr Duration kLongestWaitForParts = 1s;

class Withdrawals {
 public:
  // `part` has been read, and made this difference.
  void note(const Advert& part, std::span<const IpPrefix> added, std::span<const IpPrefix> removed,
            Instant now);
  // Whether the parts that have been read add up to what the newest of them says.
  bool is_whole(RouterId owner) const;
  // The same, and they reach as far as the owner's part 0 says.
  bool has_read_all(const Advert& first_part) const;

  // About `most` at most, shared among their owners.
  std::vector<OwnedPrefix> take_due(std::size_t most, Instant now);
  Instant next_due() const;

 private:
  struct Account {
    std::uint64_t checksum = 0;
    std::uint16_t last_part = 0;
    Sequence newest{};
    std::optional<std::uint64_t> stated;  // By the newest part.
  };
  // What one part withdrew.
  struct Change {
    Instant until;
    std::vector<IpPrefix> removed;
  };

  void release(RouterId owner, Instant up_to);

  absl::btree_map<RouterId, Account> accounts_;
  absl::btree_map<RouterId, std::vector<Change>> held_;  // Oldest first. Like those of due_, never empty.
  absl::btree_map<RouterId, std::vector<IpPrefix>> due_;
};

}  // namespace plantain
