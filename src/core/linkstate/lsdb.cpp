#include "core/linkstate/lsdb.hpp"

#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "core/wire/accusations.hpp"

namespace plantain {
namespace {

// Longer than a flood takes.
constexpr Duration kReplacedMemory = 1s;

std::uint64_t fingerprint(const Advert& advert) {
  constexpr std::size_t kKeyAndVersionSize = 16;
  return XXH64(advert.bytes().data(), kKeyAndVersionSize, 0);
}

}  // namespace

const Advert* Lsdb::find(AdvertKey key) const {
  if (const std::size_t origin = raw(key.origin); key.part == 0)
    return origin < first_parts_.size() && first_parts_[origin] ? &*first_parts_[origin] : nullptr;
  const auto found = adverts_.find(key);
  return found == adverts_.end() ? nullptr : &found->second;
}

bool Lsdb::is_news(AdvertKey key, AdvertVersion version) const {
  const Advert* held = find(key);
  if (held == nullptr) return true;
  return held->version() < version && !replaced_.contains({key, version.sequence, version.content_hash});
}

std::optional<AdvertLink> Lsdb::listed_back(RouterId router, const AdvertLink& link) const {
  const Advert* far = find({link.far_end.router, part_of(link.far_end.port)});
  if (far == nullptr) return std::nullopt;
  const std::optional<AdvertLink> back = far->links().find(link.far_end.port);
  return back && back->far_end == Address{router, link.port} ? back : std::nullopt;
}

std::optional<std::vector<AdvertKey>> Lsdb::stored_since(std::uint64_t digest) const {
  std::size_t first = stores_;
  for (std::uint64_t then = digest_; then != digest; then = digests_before_[--first % kRemembered]) {
    if (stores_ - first == std::min(stores_, kRemembered)) return std::nullopt;
  }
  std::vector<AdvertKey> keys(stores_ - first);
  for (AdvertKey& key : keys) key = stored_keys_[first++ % kRemembered];
  return keys;
}

bool Lsdb::store(const Advert& advert) {
  const AdvertKey key = advert.key();
  stored_keys_[stores_ % kRemembered] = key;
  digests_before_[stores_++ % kRemembered] = digest_;
  if (const Advert* old = find(key)) {
    digest_ ^= fingerprint(*old);
    const auto [sequence, content_hash] = old->version();
    if (raw(advert.version().sequence) < raw(sequence)) replaced_.emplace(key, sequence, content_hash);
  }
  digest_ ^= fingerprint(advert);
  adverts_.insert_or_assign(key, advert);
  if (key.part != 0) return false;
  first_parts_.resize(std::max<std::size_t>(first_parts_.size(), raw(key.origin) + 1));
  const std::optional<Advert> old = std::exchange(first_parts_[raw(key.origin)], advert);
  return follow_accusations(old ? &*old : nullptr, advert);
}

bool Lsdb::is_accused(RouterId router) const {
  const auto first = accusations_.lower_bound({router, {}, {}});
  return first != accusations_.end() && std::get<0>(*first) == router;
}

bool Lsdb::follow_accusations(const Advert* old, const Advert& first_part) {
  const RouterId origin = first_part.key().origin;
  const auto present = accusations_in(first_part);
  if (present.empty() && accusations_.empty()) return false;
  const auto former = old != nullptr ? accusations_in(*old) : decltype(present){};
  for (const Accusation& each : former) accusations_.erase({each.router, each.sequence, origin});
  for (const Accusation& each : present) accusations_.emplace(each.router, each.sequence, origin);
  bool has_changed = judge(origin);
  for (const auto* list : {&former, &present}) {
    for (const Accusation& each : *list) has_changed |= judge(each.router);
  }
  return has_changed;
}

bool Lsdb::judge(RouterId router) {
  const Advert* const held = find({router, 0});
  if (held == nullptr) return false;
  const Sequence sequence = held->version().sequence;
  const auto first = accusations_.lower_bound({router, sequence, {}});
  const bool is_lost =
      first != accusations_.end() && std::get<0>(*first) == router && std::get<1>(*first) == sequence;
  return is_lost ? lost_.insert(router).second : lost_.erase(router) != 0;
}

void Lsdb::advance(Instant now) {
  if (now >= forget_replaced_at_) replaced_.clear();
  if (replaced_.empty()) forget_replaced_at_ = now + kReplacedMemory;
}

}  // namespace plantain
