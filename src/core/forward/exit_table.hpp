// The routes of `follow_table`, as forwarding reads them. It names next hops, not routers: PrefixTable
// resolves them for each packet, so when a border fails, nothing here has to change. Copies share their
// tries.
#pragma once

#include <absl/container/inlined_vector.h>

#include <functional>
#include <map>
#include <memory>
#include <tuple>

#include "common/base/ip.hpp"
#include "core/forward/prefix_trie.hpp"

namespace plantain {

// One next hop of one route.
struct Exit {
  enum class Kind : std::uint8_t {
    kBackbone,
    kOwn,      // The host delivers.
    kDiscard,  // A black hole, or the like.
    kThrow,    // The table has no answer.
  };

  Kind kind{};
  std::uint16_t rank = 0;    // Those of the lowest share the flows,
  std::uint16_t weight = 1;  // in this proportion.
  IpAddress next_hop;        // Only for kBackbone, and 0.0.0.0 if the route names none.
  IpPrefix sources;          // With a length of 0, all.

  auto operator<=>(const Exit&) const = default;
};

// A prefix's, by their sources, of which the narrower come first, and then by rank.
using Exits = absl::InlinedVector<Exit, 2>;

bool has_kind(const Exits& exits, Exit::Kind kind);

class ExitTable {
 public:
  struct Match {
    const Exits* exits = nullptr;
    std::uint8_t length = 0;

    bool is(Exit::Kind kind) const {
      return exits != nullptr && exits->front().kind == kind && exits->front().sources.length == 0;
    }
  };
  // A million prefixes share a few of these.
  struct Group {
    Exits exits;
    std::size_t prefixes = 0;
  };
  enum class Lack : std::uint8_t { kAnyRoute, kExit };  // A route that throws gives no exit.
  using MayLack = std::function<bool(const IpAddress&, unsigned, Lack)>;

  // The longest prefix that holds the address and is shorter than `limit`.
  Match find(const IpAddress& address, unsigned limit = UINT8_MAX) const;
  // For up to kLookupBatch keys.
  template <typename Key>
  void find_all(std::span<const Key> keys, Match* found) const {
    std::array<const typename PrefixTrie<Key>::Claim*, kLookupBatch> claims;
    std::get<PrefixTrie<Key>>(tries_).find_all(keys, claims.data());
    for (std::size_t i = 0; i < keys.size(); ++i) found[i] = match_of(claims[i]);
  }
  // Under a prefix of any length, or by the main table.
  bool has_own_exit(const IpAddress& address) const;
  // Whether the prefix, or any inside it, has an exit in the backbone.
  bool leads_into_backbone(const IpPrefix& prefix) const;
  // Adds those that it has of the prefix and all inside it.
  void list_within(const IpPrefix& prefix, std::vector<IpPrefix>& prefixes) const;

  // The host's main table, which it tries first.
  void set_main(std::shared_ptr<const ExitTable> main) { main_ = std::move(main); }
  // Its default route does not count.
  Match find_in_main(const IpAddress& address) const;

  // Whether the first reading may yet find a prefix that holds the address and is at least that long.
  bool may_lack(const IpAddress& address, unsigned length, Lack lack = Lack::kAnyRoute) const {
    return !is_whole() && length <= address.bits() && may_lack_(address, length, lack);
  }
  // Any thread may call the answerer. Null once the reading has ended.
  void set_unread(MayLack answerer) { may_lack_ = std::move(answerer); }
  bool is_whole() const { return !may_lack_; }
  std::size_t size() const;
  const std::vector<Group>& groups() const { return groups_; }

 private:
  friend class ExitEditor;

  // A claim's owner and group together are an index into groups_.
  static std::uint32_t index_in(const auto& claim) { return claim.group << 16 | raw(claim.owner); }
  Match match_of(const auto* claim) const {
    return claim != nullptr ? Match{&groups_[index_in(*claim)].exits, claim->length} : Match{};
  }

  std::tuple<PrefixTrie<std::uint32_t>, PrefixTrie<Ipv6Key>> tries_;
  std::vector<Group> groups_;
  std::shared_ptr<const ExitTable> main_;
  MayLack may_lack_ = [](const IpAddress& /*address*/, unsigned /*length*/, Lack /*lack*/) { return true; };
};

// Holds what only changing a table needs.
class ExitEditor {
 public:
  struct Change {
    IpPrefix prefix;
    Exits exits;  // None removes it.
  };

  // No prefix may come twice.
  void apply(std::span<const Change> changes);
  ExitTable& table() { return table_; }

 private:
  template <typename Key>
  void apply_to(PrefixTrie<Key>& trie, std::span<const Change> changes);
  std::uint32_t join(const Exits& exits);
  void leave(std::uint32_t index);

  ExitTable table_;
  std::map<Exits, std::uint32_t> indexes_;
  std::vector<std::uint32_t> unused_;
};

}  // namespace plantain
