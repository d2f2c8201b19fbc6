#include "core/control/prefixes/shared_prefixes.hpp"

#include <utility>

namespace plantain {
namespace {

constexpr std::size_t kWorkPerSlice = 4096;  // Parts and prefixes.
constexpr std::size_t kMostSets = 1024;
constexpr Duration kRest = 1s;

}  // namespace

bool SharedPrefixes::is_current(Instant now) const { return now < next_sweep_ + kRest; }

void SharedPrefixes::sweep_on(const Lsdb& database, const PrefixTable& table, OwnerSets& sets, Instant now) {
  if (now < next_sweep_) return;
  std::size_t work = 0;
  for (auto entry = database.adverts().lower_bound(next_); entry != database.adverts().end(); ++entry) {
    const auto& [key, advert] = *entry;
    if (++work > kWorkPerSlice) {
      next_ = key;
      return;
    }
    if (!key.holds_prefixes()) continue;
    const AdvertContent content = advert.content();
    work += content.prefixes.size();
    for (const IpPrefix& prefix : content.prefixes) {
      const std::vector<RouterId> owners = table.owners_of(prefix);
      if (owners.size() > 1 && found_.size() < kMostSets && found_.insert(owners).second) sets.insert(owners);
    }
  }
  sets = std::exchange(found_, {});
  next_ = {};
  next_sweep_ = now + kRest;
}

}  // namespace plantain
