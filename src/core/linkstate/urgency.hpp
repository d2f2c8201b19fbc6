// Which neighbours a new advertisement must wake (rule F6). Waking a router costs several times what
// it then does with the news, and most copies in a flood tell it nothing that it needs at once.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <vector>

#include "core/linkstate/lsdb.hpp"

namespace plantain {

// From most to least.
enum class Urgency : std::uint8_t {
  kPressing,    // It wakes the neighbour, and the sender stays awake for the acknowledgement.
  kAtOnce,      // It wakes the neighbour.
  kQuietly,     // It leaves at once, and is read at the neighbour's next beat.
  kAtNextBeat,  // It changes nothing.
  kAsBackup,    // Another router has sent it there.
};

// What storing an advertisement would change.
struct Effect {
  // From least to most.
  enum class Kind : std::uint8_t {
    kNone,     // No prefix and no link, if only because the far end has said worse.
    kBurial,   // Suspect links are withdrawn, which matters only if they led to a router that no others do.
    kPlanned,  // Links' costs or drains, or links that are better.
    kFailure,  // Links, of which some are gone, suspect or lossier.
    kLoads,
    kOther,
  };

  static Effect of(const Advert& advert, const Lsdb& database);
  Urgency urgency() const;

  Kind kind = Kind::kNone;
  bool is_all_good = true;
  bool keeps_all_paths = false;           // See Neighborhood, which can tell once it is stored.
  absl::InlinedVector<RouterId, 4> ends;  // Of the links that change, if nothing else does.
};

// Remembers whom this router's neighbours have clean links to.
class Neighborhood {
 public:
  explicit Neighborhood(const Lsdb& database) : database_(database) {}

  // The database stored this part.
  void forget(AdvertKey key);
  void forget_all();
  bool are_linked(RouterId a, RouterId b);
  // Whether `stub` forwards as well without knowing of this: none of its paths breaks, no
  // default route crosses it, and its two ways out are linked.
  bool can_do_without(RouterId stub, const Effect& effect);
  // Whether the last two hold of a router.
  bool is_bypassed(RouterId stub);
  // Whether a link that ranks before theirs runs beside it, between routers that are much nearer to each.
  // News then gets from one to the other about as soon without their own.
  bool is_doubled(RouterId a, RouterId b);
  // Whether no router's paths can break: it is a planned change of a stub's link, and makes no legacy stub's
  // dearer.
  bool keeps_all_paths(const Effect& effect) const;
  bool is_legacy(RouterId router) { return links_of(router).is_legacy; }
  std::size_t link_count(RouterId router) { return links_of(router).count; }

 private:
  struct Links {
    std::size_t count = 0;
    std::vector<AdvertLink> clean;  // Or drained.
    bool is_legacy = false;
    bool has_last_resorts = false;
  };

  bool find_bypass(RouterId stub);
  bool find_double(RouterId a, RouterId b);
  const Links& links_of(RouterId router);
  std::optional<std::uint32_t> listed_cost(RouterId router, RouterId other);

  const Lsdb& database_;
  absl::btree_map<RouterId, Links> links_;
  // Answers that hold while no entry of that changes.
  absl::btree_map<RouterId, bool> bypassed_;
  absl::btree_map<std::pair<RouterId, RouterId>, bool> doubled_;
};

}  // namespace plantain
