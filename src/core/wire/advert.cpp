#include "core/wire/advert.hpp"

#include <xxhash.h>

#include <algorithm>

namespace plantain {
namespace {

constexpr std::size_t kPartAt = 2;
constexpr std::size_t kSequenceAt = 4;
constexpr std::size_t kHashAt = 12;
constexpr std::size_t kContentAt = 16;
constexpr std::size_t kNameSizeAt = kContentAt + 1;
constexpr std::size_t kNameAt = kContentAt + 2;
constexpr std::uint8_t kMultipathFlag = 1;
constexpr std::uint8_t kDrainedFlag = 2;
constexpr std::uint8_t kRetiredFlag = 4;
constexpr std::uint8_t kWithholdingFlag = 8;
constexpr std::uint8_t kHasPrefixesFlag = 16;
constexpr std::uint8_t kReadsGroupsFlag = 32;
constexpr std::uint8_t kReturningFlag = 64;

std::uint32_t hash_content(ByteView advert) {
  return XXH32(advert.data() + kContentAt, advert.size() - kContentAt, 0);
}

std::size_t significant_bytes(const IpPrefix& prefix) { return (prefix.length + 7U) / 8; }

bool are_valid(AdvertLinks links, AdvertKey key) {
  PortNumber previous = PortNumber::kNone;
  for (const AdvertLink link : links) {
    if (link.port <= previous || part_of(link.port) != key.part || link.far_end.router == RouterId::kNone ||
        link.far_end.router == key.origin || link.far_end.port == PortNumber::kNone || link.cost == 0) {
      return false;
    }
    previous = link.port;
  }
  return true;
}

template <typename Visit>
bool read_prefixes(ByteView list, const Visit& visit) {
  ByteReader reader(list);
  for (std::size_t count = 0; !reader.at_end(); ++count) {
    IpPrefix prefix;
    prefix.address.family = reader.read<IpFamily>();
    prefix.length = reader.read<std::uint8_t>();
    const bool known = prefix.address.family == IpFamily::kV4 || prefix.address.family == IpFamily::kV6;
    if (!known || prefix.length > prefix.address.bits() || count == kPrefixesPerPart) return false;
    const ByteView bytes = reader.take(significant_bytes(prefix));
    std::copy(bytes.begin(), bytes.end(), prefix.address.bytes.begin());
    if (!prefix.contains(prefix.address)) return false;
    visit(prefix);
  }
  return reader.ok();
}

template <typename Visit>
bool read_items(ByteReader& content, const Visit& visit) {
  ByteReader reader(content.take(content.read<std::uint16_t>()));
  while (!reader.at_end()) {
    const auto type = reader.read<std::uint8_t>();
    const auto port = reader.read<PortNumber>();
    visit(type, port, reader.take(reader.read<std::uint16_t>()));
  }
  return reader.ok() && content.ok();
}

void append_items(Bytes& out, const std::vector<AdvertItem>& items) {
  Bytes all;
  for (const AdvertItem& item : items) {
    append(all, item.type, item.port, static_cast<std::uint16_t>(item.value.size()));
    append_bytes(all, item.value);
  }
  append(out, static_cast<std::uint16_t>(all.size()));
  append_bytes(out, all);
}

Bytes encode(AdvertKey key, Sequence sequence, const AdvertContent& content) {
  Bytes bytes;
  append(bytes, key.origin, key.part, sequence, std::uint32_t{0});
  if (key.part == 0) {
    const std::uint8_t flags =
        (content.mode == Mode::kMultipath ? kMultipathFlag : 0) | (content.drained ? kDrainedFlag : 0) |
        (content.retired ? kRetiredFlag : 0) | (content.withholding ? kWithholdingFlag : 0) |
        (content.has_prefixes ? kHasPrefixesFlag : 0) | (content.reads_groups ? kReadsGroupsFlag : 0) |
        (content.is_returning ? kReturningFlag : 0);
    append(bytes, flags, static_cast<std::uint8_t>(content.name.size()));
    bytes.insert(bytes.end(), content.name.begin(), content.name.end());
  }
  append_items(bytes, content.items);
  for (const AdvertLink& link : content.links) {
    append(bytes, link.port, link.far_end.router, link.far_end.port,
           link.cost | (std::uint32_t{raw(link.condition)} + raw(link.proof)) << 24);
  }
  for (const IpPrefix& prefix : content.prefixes) {
    append(bytes, prefix.address.family, prefix.length);
    append_bytes(bytes, ByteView(prefix.address.bytes).first(significant_bytes(prefix)));
  }
  store(bytes.data() + kHashAt, hash_content(bytes));
  return bytes;
}

}  // namespace

std::uint64_t checksum_of(const IpPrefix& prefix) {
  return XXH64(prefix.address.bytes.data(), significant_bytes(prefix),
               raw(prefix.address.family) << 8 | prefix.length);
}

void AdvertContent::set_item(std::uint8_t type, Bytes value) {
  std::erase_if(items, [type](const AdvertItem& item) { return item.type == type; });
  if (value.empty()) return;
  const auto next = std::ranges::find_if(items, [type](const AdvertItem& item) { return item.type > type; });
  items.insert(next, {.type = type, .value = std::move(value)});
}

std::optional<AdvertLink> AdvertLinks::find(PortNumber port) const {
  for (const AdvertLink link : *this) {
    if (link.port == port) return link;
  }
  return std::nullopt;
}

Advert::Advert(AdvertKey key, Sequence sequence, const AdvertContent& content)
    : Advert(encode(key, sequence, content)) {}

Advert::Advert(ByteView bytes) {
  auto block = std::make_shared<std::uint8_t[]>(sizeof(Size) + bytes.size());
  store(block.get(), static_cast<Size>(bytes.size()));
  std::ranges::copy(bytes, block.get() + sizeof(Size));
  block_ = std::move(block);
}

std::optional<Advert> Advert::decode(ByteView bytes) {
  if (bytes.size() < kContentAt || bytes.size() > kMaxAdvertSize) return std::nullopt;
  Advert advert(bytes);
  const AdvertVersion version = advert.version();
  if (advert.key().origin == RouterId::kNone || version.content_hash != hash_content(bytes) ||
      !advert.has_valid_content()) {
    return std::nullopt;
  }
  return advert;
}

AdvertKey Advert::key() const {
  return {load<RouterId>(bytes().data()), load<std::uint16_t>(bytes().data() + kPartAt)};
}

AdvertVersion Advert::version() const {
  return {load<Sequence>(bytes().data() + kSequenceAt), load<std::uint32_t>(bytes().data() + kHashAt)};
}

std::uint8_t Advert::flags() const { return key().part == 0 ? bytes()[kContentAt] : 0; }

Mode Advert::mode() const { return (flags() & kMultipathFlag) != 0 ? Mode::kMultipath : Mode::kLegacy; }

bool Advert::is_drained() const { return (flags() & kDrainedFlag) != 0; }

bool Advert::is_retired() const { return (flags() & kRetiredFlag) != 0; }

bool Advert::is_withholding() const { return (flags() & kWithholdingFlag) != 0; }

bool Advert::origin_has_prefixes() const { return (flags() & kHasPrefixesFlag) != 0; }

bool Advert::origin_reads_groups() const { return (flags() & kReadsGroupsFlag) != 0; }

bool Advert::origin_is_returning() const { return (flags() & kReturningFlag) != 0; }

std::size_t Advert::items_at() const { return key().part == 0 ? kNameAt + bytes()[kNameSizeAt] : kContentAt; }

std::size_t Advert::list_at() const {
  return items_at() + sizeof(std::uint16_t) + load<std::uint16_t>(&bytes()[items_at()]);
}

bool Advert::has_valid_content() const {
  if ((key().part == 0 && bytes().size() < kNameAt) || items_at() > bytes().size()) return false;
  ByteReader items(bytes().subspan(items_at()));
  if (!read_items(items, [](std::uint8_t, PortNumber, ByteView) {})) return false;
  const ByteView list = bytes().subspan(list_at());
  if (!key().holds_links()) return read_prefixes(list, [](const IpPrefix&) {});
  return list.size() % AdvertLinks::kEntrySize == 0 && are_valid(links(), key());
}

AdvertLinks Advert::links() const {
  return AdvertLinks(key().holds_links() ? bytes().subspan(list_at()) : ByteView{});
}

std::size_t Advert::prefix_count() const {
  if (key().holds_links()) return 0;
  std::size_t count = 0;
  for (std::size_t at = list_at(); at < bytes().size(); ++count)
    at += 2 + significant_bytes({.length = bytes()[at + 1]});
  return count;
}

ByteView Advert::item(std::uint8_t type) const {
  ByteView found;
  ByteReader items(bytes().subspan(items_at()));
  read_items(items,
             [&](std::uint8_t each, PortNumber, ByteView value) { found = each == type ? value : found; });
  return found;
}

bool Advert::says_the_same_as(const Advert& other) const {
  return std::equal(bytes().begin() + kContentAt, bytes().end(), other.bytes().begin() + kContentAt,
                    other.bytes().end());
}

bool Advert::lists_the_same_as(const Advert& other) const {
  return std::ranges::equal(bytes().subspan(list_at()), other.bytes().subspan(other.list_at()));
}

bool Advert::continues_run_of(const Advert& previous) const {
  return previous.key().holds_prefixes() && key().holds_prefixes() && key() == previous.key().next() &&
         version() == previous.version() && says_the_same_as(previous);
}

Advert Advert::renumbered(std::uint16_t part) const {
  Bytes copy(bytes().begin(), bytes().end());
  store(copy.data() + kPartAt, part);
  return Advert(copy);
}

AdvertContent Advert::content() const {
  AdvertContent content;
  if (key().part == 0) {
    content = {mode(), is_drained(), std::string(bytes().data() + kNameAt, bytes().data() + items_at())};
    content.retired = is_retired();
    content.withholding = is_withholding();
    content.has_prefixes = origin_has_prefixes();
    content.reads_groups = origin_reads_groups();
    content.is_returning = origin_is_returning();
  }
  ByteReader items(bytes().subspan(items_at()));
  read_items(items, [&](std::uint8_t type, PortNumber port, ByteView value) {
    content.items.push_back({type, port, {value.begin(), value.end()}});
  });
  for (const AdvertLink link : links()) content.links.push_back(link);
  if (!key().holds_links()) {
    read_prefixes(bytes().subspan(list_at()),
                  [&](const IpPrefix& prefix) { content.prefixes.push_back(prefix); });
  }
  return content;
}

}  // namespace plantain
