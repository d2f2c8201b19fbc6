// What a router floods about links that cannot carry what they are offered (rule B7). It travels in the load
// part, beside the prices, and is empty while all is well.
#pragma once

#include <vector>

#include "core/wire/advert.hpp"

namespace plantain {

// Of one direction of a link. Rates are in bytes a second.
struct Overrun {
  PortNumber port{};
  bool is_over = false;  // The traffic has gone, but nothing shows that it would fit now.
  float delivered = 0;
  float lost = 0;  // Dropped, marked or piling up.
  float room = 0;  // By how much it delivers more than it was offered before.

  bool operator==(const Overrun&) const = default;
};

struct OverrunReport {
  static constexpr std::size_t kMostOfEach = 8;

  std::vector<Overrun> links;
  // Other links, for whose lack of room this router keeps a bad link in use.
  std::vector<Address> awaited;

  bool operator==(const OverrunReport&) const = default;
};

// To the content of kLoadPart, as far as that has room.
void add_overrun_report(AdvertContent& content, const OverrunReport& report);
OverrunReport decode_overrun_report(const AdvertContent& content);

}  // namespace plantain
