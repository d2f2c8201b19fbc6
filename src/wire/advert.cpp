#include "wire/advert.hpp"

#include <xxhash.h>

#include <algorithm>

namespace plantain {
namespace {

constexpr std::size_t kSequenceAt = 4;
constexpr std::size_t kHashAt = 12;
constexpr std::size_t kContentAt = 16;
constexpr std::uint8_t kMultipathFlag = 1;
constexpr std::uint8_t kDrainedFlag = 2;
constexpr std::size_t kUsualLinks = 8;

std::uint32_t hash_content(ByteView advert) {
  return XXH32(advert.data() + kContentAt, advert.size() - kContentAt, 0);
}

std::size_t significant_bytes(const IpPrefix& prefix) { return (prefix.length + 7U) / 8; }

bool read_links(ByteReader& reader, AdvertKey key, std::vector<AdvertLink>& links) {
  links.reserve(kUsualLinks);
  PortNumber previous = PortNumber::kNone;
  while (!reader.at_end()) {
    AdvertLink link{.port = reader.read<PortNumber>()};
    link.far_end.router = reader.read<RouterId>();
    link.far_end.port = reader.read<PortNumber>();
    const auto cost_and_condition = reader.read<std::uint32_t>();
    link.cost = cost_and_condition & kMaxLinkCost;
    link.condition = static_cast<LinkCondition>(cost_and_condition >> 24);
    if (link.port <= previous || part_of(link.port) != key.part || link.far_end.router == RouterId::kNone ||
        link.far_end.router == key.origin || link.far_end.port == PortNumber::kNone || link.cost == 0 ||
        link.condition > LinkCondition::kSuspect) {
      return false;
    }
    previous = link.port;
    links.push_back(link);
  }
  return true;
}

bool read_prefixes(ByteReader& reader, std::vector<IpPrefix>& prefixes) {
  while (!reader.at_end()) {
    IpPrefix prefix;
    prefix.address.family = reader.read<IpFamily>();
    prefix.length = reader.read<std::uint8_t>();
    const bool known = prefix.address.family == IpFamily::kV4 || prefix.address.family == IpFamily::kV6;
    if (!known || prefix.length > prefix.address.bits() || prefixes.size() == kPrefixesPerPart) return false;
    const ByteView bytes = reader.take(significant_bytes(prefix));
    std::copy(bytes.begin(), bytes.end(), prefix.address.bytes.begin());
    if (!prefix.contains(prefix.address)) return false;
    prefixes.push_back(prefix);
  }
  return true;
}

std::optional<AdvertContent> read_content(AdvertKey key, ByteView advert) {
  ByteReader reader(advert.subspan(kContentAt));
  AdvertContent content;
  if (key.part == 0) {
    const auto flags = reader.read<std::uint8_t>();
    content.mode = (flags & kMultipathFlag) != 0 ? Mode::kMultipath : Mode::kLegacy;
    content.drained = (flags & kDrainedFlag) != 0;
    const ByteView name = reader.take(reader.read<std::uint8_t>());
    content.name.assign(name.begin(), name.end());
  }
  const bool valid =
      key.holds_links() ? read_links(reader, key, content.links) : read_prefixes(reader, content.prefixes);
  if (!valid || !reader.ok()) return std::nullopt;
  return content;
}

}  // namespace

Advert::Advert(AdvertKey key, Sequence sequence, const AdvertContent& content) {
  append(bytes_, key.origin, key.part, sequence, std::uint32_t{0});
  if (key.part == 0) {
    const std::uint8_t flags =
        (content.mode == Mode::kMultipath ? kMultipathFlag : 0) | (content.drained ? kDrainedFlag : 0);
    append(bytes_, flags, static_cast<std::uint8_t>(content.name.size()));
    bytes_.insert(bytes_.end(), content.name.begin(), content.name.end());
  }
  for (const AdvertLink& link : content.links) {
    append(bytes_, link.port, link.far_end.router, link.far_end.port,
           link.cost | std::uint32_t{raw(link.condition)} << 24);
  }
  for (const IpPrefix& prefix : content.prefixes) {
    append(bytes_, prefix.address.family, prefix.length);
    append_bytes(bytes_, ByteView(prefix.address.bytes).first(significant_bytes(prefix)));
  }
  store(bytes_.data() + kHashAt, hash_content(bytes_));
}

std::optional<Advert> Advert::decode(ByteView bytes) {
  if (bytes.size() < kContentAt) return std::nullopt;
  Advert advert(bytes);
  const AdvertVersion version = advert.version();
  if (advert.key().origin == RouterId::kNone || version.sequence > kMaxSequence ||
      version.content_hash != hash_content(bytes) || !read_content(advert.key(), bytes)) {
    return std::nullopt;
  }
  return advert;
}

AdvertKey Advert::key() const {
  return {load<RouterId>(bytes_.data()), load<std::uint16_t>(bytes_.data() + 2)};
}

AdvertVersion Advert::version() const {
  return {load<Sequence>(bytes_.data() + kSequenceAt), load<std::uint32_t>(bytes_.data() + kHashAt)};
}

AdvertContent Advert::content() const { return read_content(key(), bytes_).value_or(AdvertContent{}); }

}  // namespace plantain
