#include "core/forward/prefix_trie.hpp"

#include <algorithm>
#include <array>
#include <iterator>
#include <memory>
#include <tuple>

#include "common/base/bytes.hpp"

namespace plantain {
namespace {

// A branch with no children is quicker than a bucket and costs no further cache miss, so it takes over
// sooner.
constexpr std::size_t kMostInBucket = 32;
constexpr std::size_t kMostInFlatBucket = 16;
// A trie this small has no cache misses to overlap.
constexpr std::size_t kMostInCache = 2000;
// A branch's last slot is for keys that differ in the bytes that it skips, and stays empty.
constexpr unsigned kOutside = 256;
constexpr std::size_t kCacheLine = 64;
constexpr std::size_t kPrefetchedBytes = 3 * kCacheLine;  // Most buckets are no larger.

// By length of prefix.
template <typename Key>
constexpr auto kMasks = [] {
  std::array<Key, sizeof(Key) * 8 + 1> masks{};
  for (std::size_t length = 1; length < masks.size(); ++length)
    masks[length] = ~Key{0} << (sizeof(Key) * 8 - length);
  return masks;
}();

constexpr auto kInOrder = [](const auto& a, const auto& b) {
  return std::tuple(+a.key, +a.length, raw(a.owner), +a.group) <
         std::tuple(+b.key, +b.length, raw(b.owner), +b.group);
};

template <typename Claim, typename Key>
const Claim* last_holding(std::span<const Claim> claims, Key key, unsigned limit) {
  for (auto claim = claims.rbegin(); claim != claims.rend(); ++claim) {
    if ((key & kMasks<Key>[claim->length]) == claim->key && claim->length < limit) return &*claim;
  }
  return nullptr;
}

// A binary search, with no branch on what it reads, for the last claim that begins at or before a key.
template <typename Claim>
struct BucketSearch {
  const Claim* first;
  std::uint32_t at;
  std::uint32_t left;

  static BucketSearch in(std::span<const Claim> claims) {
    return {claims.data(), 0, static_cast<std::uint32_t>(claims.size())};
  }

  void step(auto key) {
    const std::uint32_t half = left / 2;
    at += half & -static_cast<std::uint32_t>(first[at + half].key <= key);
    left -= half;
  }
  std::span<const Claim> candidates() const { return {first, at + 1}; }
};

}  // namespace

template <typename Key>
struct PrefixTrie<Key>::Branch {
  // For each slot, how many of its own claims there are up to the last that covers it.
  using Ends = std::array<std::uint32_t, kOutside + 1>;
  using Children = std::array<Node, kOutside + 1>;

  // Most branches have only claims or only children, and point here for the other.
  static constexpr Ends kNoEnds{};
  static inline const Children kNoChildren{};

  Branch(Key key, unsigned byte)
      : mask(kMasks<Key>[8 * byte]), base(key & mask), shift(kBits - 8 - 8 * byte) {}

  unsigned byte() const { return (kBits - 8 - shift) / 8; }
  // Reading the byte where it lies is quicker than shifting 128 bits.
  unsigned slot_of(const Key& key) const {
    return (key & mask) == base ? bytes_of(key)[shift / 8] : kOutside;
  }

  // Counting a reference waits for memory, so without this their cache misses would come one at a time.
  void prefetch_children() const {
    if (!kept_children) return;
    for (const Node& child : *kept_children) {
      if (child) __builtin_prefetch(child.header());
    }
  }

  Key mask;
  Key base;
  unsigned shift;
  const Claim* first = nullptr;
  const Ends* ends = &kNoEnds;
  const Children* children = &kNoChildren;

  Node own;
  std::shared_ptr<const Ends> kept_ends;
  std::unique_ptr<Children> kept_children;
};

// A node is one block: the header, and then its claims or its branch.
template <typename Key>
PrefixTrie<Key>::Node::Node(std::span<const Claim> claims) {
  if (claims.empty()) return;
  tagged_ = static_cast<std::byte*>(operator new(sizeof(Header) + claims.size_bytes()));
  new (tagged_) Header{1, static_cast<std::uint32_t>(claims.size())};
  auto* copies = reinterpret_cast<Claim*>(header() + 1);
  std::uninitialized_copy(claims.begin(), claims.end(), copies);
  for (std::size_t i = 0; i < claims.size(); ++i) {
    copies[i].is_first =
        i == 0 || claims[i].key != claims[i - 1].key || claims[i].length != claims[i - 1].length;
  }
}

template <typename Key>
PrefixTrie<Key>::Node::Node(Branch&& branch) {
  std::size_t size = branch.own.size();
  for (const Node& child : *branch.children) size += child.size();
  auto* block = static_cast<std::byte*>(operator new(alignof(Branch) + sizeof(Branch)));
  static_assert(sizeof(Header) <= alignof(Branch));
  new (block) Header{1, static_cast<std::uint32_t>(size)};
  new (block + alignof(Branch)) Branch(std::move(branch));
  tagged_ = block + 1;
}

template <typename Key>
PrefixTrie<Key>::Node::Node(const Node& other) : tagged_(other.tagged_) {
  if (*this) header()->references.fetch_add(1, std::memory_order_relaxed);
}

template <typename Key>
PrefixTrie<Key>::Node::~Node() {
  if (!*this || header()->references.fetch_sub(1, std::memory_order_acq_rel) != 1) return;
  if (is_branch()) {
    branch().prefetch_children();
    branch().~Branch();
  }
  operator delete(header());
}

template <typename Key>
auto PrefixTrie<Key>::Node::branch() const -> const Branch& {
  return *reinterpret_cast<const Branch*>(tagged_ - 1 + alignof(Branch));
}

template <typename Key>
auto PrefixTrie<Key>::Node::claims() const -> std::span<const Claim> {
  if (!*this) return {};
  return {reinterpret_cast<const Claim*>(header() + 1), header()->size};
}

template <typename Key>
std::size_t PrefixTrie<Key>::Node::size() const {
  return *this ? header()->size : 0;
}

template <typename Key>
void PrefixTrie<Key>::Node::prefetch() const {
  const auto address = reinterpret_cast<std::uintptr_t>(tagged_);
  for (std::size_t ahead = 0; ahead < kPrefetchedBytes; ahead += kCacheLine) {
    __builtin_prefetch(reinterpret_cast<const void*>(address + ahead));  // NOLINT(performance-no-int-to-ptr)
  }
}

template <typename Key>
[[gnu::always_inline]] inline auto PrefixTrie<Key>::Node::find_in_bucket(Key key, unsigned limit) const
    -> const Claim* {
  if (!*this) return nullptr;
  prefetch();
  auto search = BucketSearch<Claim>::in(claims());
  search.step(key);  // Two are enough for most, and one too many costs less than a mispredicted branch.
  search.step(key);
  while (search.left > 1) search.step(key);
  return last_holding(search.candidates(), key, limit);
}

// Makes the nodes of a changed trie. Every list of claims is in order.
template <typename Key>
struct PrefixTrie<Key>::Editor {
  using Span = std::span<const Claim>;

  static Node changed(const Node& node, Span added, Span removed) {
    if (!node.is_branch()) return built(merged(node.claims(), added, removed));
    const Branch& old = node.branch();
    const unsigned byte = parting_byte(added, old.base, old.byte());
    if (byte == old.byte()) return changed(old, added, removed);
    Branch above(old.base, byte);
    children_of(above)[above.slot_of(old.base)] = node;
    return changed(above, added, removed);
  }

  static Node built(const Claims& claims) {
    if (claims.size() <= kMostInFlatBucket) return Node(claims);
    const unsigned byte = parting_byte(claims, claims[0].key, sizeof(Key) - 1);
    const auto goes_deeper = [&](const Claim& claim) { return claim.length > 8 * (byte + 1); };
    if (claims.size() <= kMostInBucket && std::ranges::any_of(claims, goes_deeper)) return Node(claims);
    return changed(Branch(claims[0].key, byte), claims, {});
  }

  static Node changed(const Branch& old, Span added, Span removed) {
    const auto [own_added, deeper_added] = split(old, added);
    const auto [own_removed, deeper_removed] = split(old, removed);
    Branch next(old.base, old.byte());
    if (own_added.empty() && own_removed.empty()) {
      next.own = old.own;
      next.kept_ends = old.kept_ends;
    } else {
      next.own = Node(merged(old.own.claims(), own_added, own_removed));
      if (next.own) next.kept_ends = ends_of(next);
    }
    next.first = next.own.claims().data();
    if (next.kept_ends) next.ends = next.kept_ends.get();

    old.prefetch_children();
    Span adding = deeper_added;
    Span removing = deeper_removed;
    const bool has_children = old.kept_children || !adding.empty();
    for (unsigned slot = 0; has_children && slot < kOutside; ++slot) {
      const Span in = take_slot(old, slot, adding);
      const Span out = take_slot(old, slot, removing);
      const Node& child = (*old.children)[slot];
      if (Node made = in.empty() && out.empty() ? child : changed(child, in, out))
        children_of(next)[slot] = std::move(made);
    }
    return simplified(Node(std::move(next)));
  }

  // The first byte, up to `last`, in which a claim ends or differs from `key`.
  static unsigned parting_byte(Span claims, Key key, unsigned last) {
    for (const Claim& claim : claims) {
      while (last > 0 && (claim.length <= 8 * last || ((claim.key ^ key) & kMasks<Key>[8 * last]) != 0))
        --last;
    }
    return last;
  }

  // Those that end in the branch's byte, and those that belong to its children.
  static std::pair<Claims, Claims> split(const Branch& branch, Span claims) {
    std::pair<Claims, Claims> lists;
    for (const Claim& claim : claims) {
      if (branch.slot_of(+claim.key) == kOutside) continue;
      (claim.length <= kBits - branch.shift ? lists.first : lists.second).push_back(claim);
    }
    return lists;
  }

  static Span take_slot(const Branch& branch, unsigned slot, Span& rest) {
    std::size_t count = 0;
    while (count < rest.size() && branch.slot_of(+rest[count].key) == slot) ++count;
    return std::exchange(rest, rest.subspan(count)).first(count);
  }

  static Claims merged(Span held, Span added, Span removed) {
    Claims all(held.size() + added.size());
    std::merge(held.begin(), held.end(), added.begin(), added.end(), all.begin(), kInOrder);
    if (removed.empty()) return all;
    Claims kept;
    std::set_difference(all.begin(), all.end(), removed.begin(), removed.end(), std::back_inserter(kept),
                        kInOrder);
    return kept;
  }

  static auto ends_of(const Branch& branch) {
    auto ends = std::make_shared<typename Branch::Ends>();
    std::uint32_t end = 0;
    for (const Claim& claim : branch.own.claims()) {
      std::fill_n(&(*ends)[branch.slot_of(+claim.key)], 1U << (kBits - branch.shift - claim.length), ++end);
    }
    return ends;
  }

  static auto& children_of(Branch& branch) {
    if (!branch.kept_children) branch.kept_children = std::make_unique<typename Branch::Children>();
    branch.children = branch.kept_children.get();
    return *branch.kept_children;
  }

  static void gather(const Node& node, Claims& all) {
    if (!node.is_branch()) {
      std::ranges::copy(node.claims(), std::back_inserter(all));
      return;
    }
    gather(node.branch().own, all);
    for (const Node& child : *node.branch().children) gather(child, all);
  }

  static Claims in_order(const Node& node) {
    Claims all;
    gather(node, all);
    std::sort(all.begin(), all.end(), kInOrder);
    return all;
  }

  static void compare(const Node& before, const Node& after, Claims& added, Claims& removed) {
    if (before == after) return;
    if (before.is_branch() && after.is_branch()) {
      const Branch& old = before.branch();
      const Branch& now = after.branch();
      if (old.base == now.base && old.shift == now.shift) {
        compare(old.own, now.own, added, removed);
        for (unsigned slot = 0; slot < kOutside; ++slot)
          compare((*old.children)[slot], (*now.children)[slot], added, removed);
        return;
      }
    }
    const Claims old = in_order(before);
    const Claims now = in_order(after);
    std::set_difference(now.begin(), now.end(), old.begin(), old.end(), std::back_inserter(added), kInOrder);
    std::set_difference(old.begin(), old.end(), now.begin(), now.end(), std::back_inserter(removed),
                        kInOrder);
  }

  // So that what has been withdrawn leaves nothing behind.
  static Node simplified(const Node& node) {
    const Branch& branch = node.branch();
    if (node.size() <= (branch.kept_children ? kMostInBucket : kMostInFlatBucket))
      return built(in_order(node));
    if (branch.own) return node;
    const Node& child = *std::ranges::find_if(*branch.children, &Node::operator bool);
    return child.size() == node.size() ? child : node;
  }
};

template <typename Key>
PrefixTrie<Key> PrefixTrie<Key>::changed(Claims added, Claims removed) const {
  if (added.empty() && removed.empty()) return *this;
  for (Claims* claims : {&added, &removed}) {
    if (!std::is_sorted(claims->begin(), claims->end(), kInOrder))
      std::sort(claims->begin(), claims->end(), kInOrder);
  }
  PrefixTrie next;
  next.root_ = Editor::changed(root_, added, removed);
  return next;
}

template <typename Key>
void PrefixTrie<Key>::compare(const PrefixTrie& before, Claims& added, Claims& removed) const {
  Editor::compare(before.root_, root_, added, removed);
}

template <typename Key>
auto PrefixTrie<Key>::find(Key key, unsigned limit) const -> const Claim* {
  return longest(key, limit);
}

template <typename Key>
[[gnu::always_inline]] inline auto PrefixTrie<Key>::longest(Key key, unsigned limit) const -> const Claim* {
  const Claim* found = nullptr;
  const Node* node = &root_;
  while (node->is_branch()) {
    const Branch& branch = node->branch();
    const unsigned slot = branch.slot_of(key);
    if (const Claim* own = last_holding<Claim>({branch.first, (*branch.ends)[slot]}, key, limit)) found = own;
    node = &(*branch.children)[slot];
  }
  const Claim* last = node->find_in_bucket(key, limit);
  return last != nullptr ? last : found;
}

template <typename Key>
bool PrefixTrie<Key>::covers(Key key) const {
  const Node* node = &root_;
  while (node->is_branch()) {
    const Branch& branch = node->branch();
    const unsigned slot = branch.slot_of(key);
    if ((*branch.ends)[slot] != 0) return true;
    node = &(*branch.children)[slot];
  }
  return node->find_in_bucket(key, kBits + 1) != nullptr;
}

template <typename Key>
void PrefixTrie<Key>::find_all(std::span<const Key> keys, const Claim** found) const {
  if (root_.size() <= kMostInCache) {
    for (std::size_t i = 0; i < keys.size(); ++i) found[i] = longest(keys[i], kBits + 1);
    return;
  }
  std::array<const Node*, kLookupBatch> nodes;
  std::array<std::uint32_t, kLookupBatch> descending;
  for (std::size_t i = 0; i < keys.size(); ++i) {
    found[i] = nullptr;
    nodes[i] = &root_;
    descending[i] = i;
  }
  for (std::size_t count = root_.is_branch() ? keys.size() : 0; count > 0;) {
    const std::span level(descending.data(), std::exchange(count, 0));
    for (const std::uint32_t i : level) __builtin_prefetch(&nodes[i]->branch());
    for (const std::uint32_t i : level) {
      const Branch& branch = nodes[i]->branch();
      const unsigned slot = branch.slot_of(keys[i]);
      const std::uint32_t end = (*branch.ends)[slot];
      found[i] = end != 0 ? branch.first + end - 1 : found[i];
      nodes[i] = &(*branch.children)[slot];
    }
    for (const std::uint32_t i : level) {
      descending[count] = i;
      count += nodes[i]->is_branch();
    }
  }

  std::size_t count = 0;
  for (std::size_t i = 0; i < keys.size(); ++i) {
    descending[count] = i;
    count += static_cast<bool>(*nodes[i]);
  }
  const std::span in_buckets(descending.data(), count);
  for (const std::uint32_t i : in_buckets) nodes[i]->prefetch();
  std::array<BucketSearch<Claim>, kLookupBatch> searches;
  std::uint32_t most = 0;
  for (const std::uint32_t i : in_buckets) {
    searches[i] = BucketSearch<Claim>::in(nodes[i]->claims());
    most = std::max(most, searches[i].left);
  }
  for (; most > 1; most -= most / 2) {
    for (const std::uint32_t i : in_buckets) searches[i].step(keys[i]);
  }
  for (const std::uint32_t i : in_buckets) {
    if (const Claim* last = last_holding(searches[i].candidates(), keys[i], kBits + 1)) found[i] = last;
  }
}

template class PrefixTrie<std::uint32_t>;
template class PrefixTrie<Ipv6Key>;

}  // namespace plantain
