#include "core/wire/aggregates.hpp"

#include <algorithm>

namespace plantain {
namespace {

using Bits = Aggregates::Bits;
using Range = Aggregates::Range;

constexpr std::array<std::size_t, 2> kMostRanges{16, 6};
constexpr std::array<unsigned, 2> kAddressBytes{4, 16};

std::size_t family_of(const IpAddress& address) { return address.family == IpFamily::kV6 ? 1 : 0; }

Bits bits_after(unsigned length) { return length >= 128 ? 0 : ~Bits{0} >> length; }

Bits bits_of(const IpAddress& address) {
  return Bits{__builtin_bswap64(load<std::uint64_t>(address.bytes.data()))} << 64 |
         __builtin_bswap64(load<std::uint64_t>(address.bytes.data() + 8));
}

void append_address(Bytes& out, Bits bits, unsigned bytes) {
  for (unsigned byte = 0; byte < bytes; ++byte) out.push_back(bits >> (120 - 8 * byte));
}

Bits read_address(ByteReader& reader, unsigned bytes) {
  IpAddress address;
  std::ranges::copy(reader.take(bytes), address.bytes.begin());
  return bits_of(address);
}

void absorb(Range& into, const Range& other) {
  into = {std::min(into.first, other.first), std::max(into.last, other.last),
          std::min(into.shortest, other.shortest), std::max(into.longest, other.longest)};
}

// A gap that is small beside a range tells little, and each prefix that came into it would be news.
bool ends_well_before(const Range& a, const Range& b) {
  return a.last < b.first && b.first - a.last - 1 > std::max(a.last - a.first, b.last - b.first) / 2;
}

void join_nearest(std::vector<Range>& ranges) {
  const auto gap_after = [](auto range) { return std::next(range)->first - range->last; };
  auto nearest = ranges.begin();
  for (auto range = ranges.begin(); std::next(range) != ranges.end(); ++range) {
    if (gap_after(range) < gap_after(nearest)) nearest = range;
  }
  absorb(*nearest, *std::next(nearest));
  ranges.erase(std::next(nearest));
}

}  // namespace

std::optional<Aggregates> Aggregates::decode(ByteView bytes) {
  ByteReader reader(bytes);
  Aggregates aggregates;
  for (std::size_t family = 0; family < kMostRanges.size(); ++family) {
    const unsigned size = kAddressBytes[family];
    std::vector<Range>& ranges = aggregates.ranges_[family];
    const std::size_t count = reader.read<std::uint8_t>();
    if (count > kMostRanges[family]) return std::nullopt;
    while (ranges.size() < count) {
      const Range range{read_address(reader, size), read_address(reader, size) | bits_after(8 * size),
                        reader.read<std::uint8_t>(), reader.read<std::uint8_t>()};
      if (range.first > range.last || range.shortest > range.longest || range.longest > 8 * size ||
          (!ranges.empty() && ranges.back().last >= range.first))
        return std::nullopt;
      ranges.push_back(range);
    }
  }
  return reader.ok() && reader.at_end() ? std::optional(aggregates) : std::nullopt;
}

Bytes Aggregates::encode() const {
  Bytes out;
  for (std::size_t family = 0; family < ranges_.size(); ++family) {
    out.push_back(ranges_[family].size());
    for (const Range& range : ranges_[family]) {
      append_address(out, range.first, kAddressBytes[family]);
      append_address(out, range.last, kAddressBytes[family]);
      append(out, range.shortest, range.longest);
    }
  }
  return out;
}

void Aggregates::add(const IpPrefix& prefix) {
  const std::size_t family = family_of(prefix.address);
  std::vector<Range>& ranges = ranges_[family];
  const Bits first = bits_of(prefix.address);
  Range added{first, first | bits_after(prefix.length), prefix.length, prefix.length};
  auto from = std::ranges::partition_point(ranges, [&](const Range& range) { return range.first < first; });
  auto until = from;
  while (true) {
    if (from != ranges.begin() && !ends_well_before(*std::prev(from), added)) {
      absorb(added, *--from);
    } else if (until != ranges.end() && !ends_well_before(added, *until)) {
      absorb(added, *until++);
    } else {
      break;
    }
  }
  ranges.insert(ranges.erase(from, until), added);
  if (ranges.size() > kMostRanges[family]) join_nearest(ranges);
}

const Range* Aggregates::find(const IpAddress& address) const {
  const std::vector<Range>& ranges = ranges_[family_of(address)];
  const Bits bits = bits_of(address);
  const auto found =
      std::ranges::partition_point(ranges, [&](const Range& range) { return range.last < bits; });
  return found != ranges.end() && found->first <= bits ? &*found : nullptr;
}

}  // namespace plantain
