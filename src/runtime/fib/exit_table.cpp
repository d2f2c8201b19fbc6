#include "runtime/fib/exit_table.hpp"

#include "common/base/invariant.hpp"
#include "core/forward/prefix_keys.hpp"

namespace plantain {
namespace {

bool any_within(const auto& tries, const IpPrefix& prefix, const auto& test) {
  const auto& [v4, v6] = tries;
  return prefix.address.family == IpFamily::kV4
             ? v4.any_within(key_of<std::uint32_t>(prefix.address), prefix.length, test)
             : v6.any_within(key_of<Ipv6Key>(prefix.address), prefix.length, test);
}

}  // namespace

ExitTable::Match ExitTable::find(const IpAddress& address, unsigned limit) const {
  const auto& [v4, v6] = tries_;
  return address.family == IpFamily::kV4 ? match_of(v4.find(key_of<std::uint32_t>(address), limit))
                                         : match_of(v6.find(key_of<Ipv6Key>(address), limit));
}

void ExitTable::list_within(const IpPrefix& prefix, std::vector<IpPrefix>& prefixes) const {
  any_within(tries_, prefix, [&](const auto& claim) {
    prefixes.push_back(prefix_of(claim));
    return false;
  });
}

std::size_t ExitTable::size() const {
  std::size_t size = 0;
  for (const Group& group : groups_) size += group.prefixes;
  return size;
}

template <typename Key>
void ExitEditor::apply_to(PrefixTrie<Key>& trie, std::span<const Change> changes) {
  typename PrefixTrie<Key>::Claims added;
  typename PrefixTrie<Key>::Claims removed;
  for (const auto& [prefix, exits] : changes) {
    if (prefix.address.bits() != PrefixTrie<Key>::kBits) continue;
    const Key key = key_of<Key>(prefix.address);
    if (const auto* old = trie.find(key, prefix.length + 1); old != nullptr && old->length == prefix.length) {
      if (*table_.match_of(old).exits == exits) continue;
      leave(ExitTable::index_in(removed.emplace_back(*old)));
    }
    if (exits.empty()) continue;
    const std::uint32_t index = join(exits);
    added.push_back({.key = key,
                     .length = prefix.length,
                     .group = std::uint8_t(index >> 16),
                     .owner = RouterId(index & 0xffff)});
  }
  trie = trie.changed(std::move(added), std::move(removed));
}

void ExitEditor::apply(std::span<const Change> changes) {
  apply_to(std::get<0>(table_.tries_), changes);
  apply_to(std::get<1>(table_.tries_), changes);
}

std::uint32_t ExitEditor::join(const Exits& exits) {
  std::vector<ExitTable::Group>& groups = table_.groups_;
  const auto [entry, is_new] = indexes_.try_emplace(exits, unused_.empty() ? groups.size() : unused_.back());
  if (is_new) {
    unused_.empty() ? void(groups.emplace_back()) : unused_.pop_back();
    groups[entry->second].exits = exits;
  }
  ++groups[entry->second].prefixes;
  return entry->second;
}

void ExitEditor::leave(std::uint32_t index) {
  ExitTable::Group& group = table_.groups_[index];
  PLANTAIN_INVARIANT(group.prefixes > 0);
  if (--group.prefixes != 0) return;
  indexes_.erase(group.exits);
  group.exits.clear();
  unused_.push_back(index);
}

}  // namespace plantain
