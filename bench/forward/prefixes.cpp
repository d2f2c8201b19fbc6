// prefix-table: what the prefix table takes to hold, to look up and to change, by its size and shape. Half
// the prefixes are IPv6, and the router owns one in eight. Lookups hit them evenly.
#include <fmt/format.h>
#include <malloc.h>

#include <random>

#include "common/base/time.hpp"
#include "core/forward/prefix_table.hpp"
#include "support/ip_packets.hpp"

namespace plantain {
namespace {

constexpr RouterId kSelf{1};
constexpr std::size_t kPacketsPerRound = 100 * kLookupBatch;

std::vector<OwnedPrefix> make_prefixes(std::size_t count, bool scattered) {
  std::vector<OwnedPrefix> prefixes;
  for (std::uint32_t site = 0; site < count / 2; ++site) {
    const std::uint32_t number = scattered ? site * 2'654'435'761U : site;
    IpAddress v4;
    IpAddress v6{IpFamily::kV6, {0x20}};
    store(v4.bytes.data(), __builtin_bswap32(number << 8));
    store(&v6.bytes[2], __builtin_bswap32(number));
    const RouterId owner = site % 8 == 0 ? kSelf : RouterId{2};
    prefixes.insert(prefixes.end(), {{{v4, 24}, owner}, {{v6, 48}, owner}});
  }
  return prefixes;
}

template <typename Work>
double nanoseconds_for(const Work& work) {
  const Instant start = Instant::clock::now();
  work();
  return (Instant::clock::now() - start) / 1.0ns;
}

double median(std::vector<double> values) {
  std::sort(values.begin(), values.end());
  return values[values.size() / 2];
}

double heap_megabytes() { return static_cast<double>(mallinfo2().uordblks + mallinfo2().hblkhd) / 1e6; }

void measure(std::size_t count, bool scattered) {
  const std::vector<OwnedPrefix> prefixes = make_prefixes(count, scattered);
  const RouteTable routes(3, {.port = PortNumber{1}});
  const double heap_before = heap_megabytes();
  PrefixTable table({}, kSelf);
  const double build = nanoseconds_for([&] { table = PrefixTable(prefixes, kSelf); });
  const double megabytes = heap_megabytes() - heap_before;

  std::mt19937 random(1);
  std::vector<double> ingress;
  std::vector<double> egress;
  std::vector<double> change;
  for (int round = 0; round < 200; ++round) {
    std::vector<Bytes> packets;
    while (packets.size() < kPacketsPerRound) {
      const std::size_t other = random() % count;
      const std::size_t own = random() % (count / 16) * 16 + other % 2;
      packets.push_back(ip_packet({prefixes[own].prefix.address, prefixes[other].prefix.address}, 48));
    }
    const std::vector<MutableByteView> views(packets.begin(), packets.end());
    std::vector<PrefixTable::Admission> found(views.size());
    std::size_t owned = 0;
    const auto admit = [&] {
      for (std::size_t at = 0; at < views.size(); at += kLookupBatch)
        table.look_up({&views[at], kLookupBatch}, routes, &found[at]);
    };
    const auto deliver = [&] {
      for (const ByteView packet : views) owned += table.owns(source_of(packet));
    };
    // In turns, or the second would find its nodes in the cache.
    if (round % 2 == 0) {
      ingress.push_back(nanoseconds_for(admit) / kPacketsPerRound);
      if (!std::ranges::all_of(found,
                               [](auto one) { return one.owns_source && one.egress != RouterId::kNone; }))
        throw std::runtime_error("a lookup failed");
    } else {
      egress.push_back(nanoseconds_for(deliver) / kPacketsPerRound);
      if (owned != views.size()) throw std::runtime_error("a lookup failed");
    }
    const std::span one(&prefixes[random() % count], 1);
    change.push_back(nanoseconds_for([&] { table = table.changed({}, one); }));
    change.push_back(nanoseconds_for([&] { table = table.changed(one, {}); }));
  }
  fmt::print(
      "{:>9} {:>9}: {:6.2f} MB, built in {:5.1f} ms; ingress {:3.0f} ns, egress {:3.0f} ns, one change "
      "{:4.1f} us\n",
      count, scattered ? "scattered" : "dense", megabytes, build / 1e6, median(ingress), median(egress),
      median(change) / 1e3);
}

}  // namespace
}  // namespace plantain

int main() try {
  for (const std::size_t count : {840, 100'000, 1'000'000, 2'000'000}) {
    for (const bool scattered : {true, false}) plantain::measure(count, scattered);
  }
} catch (const std::exception& error) {
  fmt::print(stderr, "prefix-table: {}\n", error.what());
  return 1;
}
