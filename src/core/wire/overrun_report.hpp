// What a router floods about links that cannot carry what they are offered (rule B7). It travels in the load
// part, beside the prices, and is empty while all is well.
#pragma once

#include <vector>

#include "core/wire/advert.hpp"

namespace plantain {

// Of one direction of a link. Rates are in bytes a second.
struct Overrun {
  PortNumber port{};
  bool is_over = false;  // The traffic has gone, and `delivered` is what the link could carry.
  float delivered = 0;
  float lost = 0;  // Dropped, marked or piling up.
  float room = 0;  // By how much it delivers more than it was offered before, or once it is over, now.
  bool has_shrunk = false;  // It delivers clearly less than it should, so its router would leave it.

  bool operator==(const Overrun&) const = default;
};

// Another router's link, for whose lack of room this one keeps a bad link in use.
struct AwaitedLink {
  Address link;
  float wanted = 0;  // The room that would do.

  bool operator==(const AwaitedLink&) const = default;
};

// What a link that may have shrunk used to carry, or 0.
struct FormerRates {
  PortNumber port{};
  float sent = 0;
  float received = 0;

  bool operator==(const FormerRates&) const = default;
};

struct OverrunReport {
  static constexpr std::size_t kMostOfEach = 8;

  std::vector<Overrun> links;
  std::vector<AwaitedLink> awaited;
  std::vector<FormerRates> former;

  bool operator==(const OverrunReport&) const = default;
};

// To the content of kLoadPart, as far as that has room.
void add_overrun_report(AdvertContent& content, const OverrunReport& report);
OverrunReport decode_overrun_report(const AdvertContent& content);

}  // namespace plantain
