#include "core/wire/overrun_report.hpp"
#include "fuzzer.hpp"
#include "samples.hpp"

namespace plantain {

std::vector<Bytes> seeds() {
  std::vector<Bytes> all;
  for (const Advert& advert : sample_adverts())
    all.emplace_back(advert.bytes().begin(), advert.bytes().end());
  AdvertContent load;
  add_overrun_report(load, {{{PortNumber{1}, true, 1e6, 2e5, 1e5}}, {{RouterId{2}, PortNumber{3}}}});
  const Advert overrun({RouterId{1}, kLoadPart}, {}, load);
  all.emplace_back(overrun.bytes().begin(), overrun.bytes().end());
  return all;
}

bool decode(ByteView input) {
  Bytes bytes(input.begin(), input.end());
  correct_content_hash(bytes);
  const auto advert = Advert::decode(bytes);
  if (!advert) return false;
  const Advert again(advert->key(), advert->version().sequence, advert->content());
  require(again.content() == advert->content(), "content survives encoding");
  require(Advert::decode(again.bytes()).has_value(), "what is accepted can be encoded again");
  for (const Overrun& link : decode_overrun_report(advert->content()).links)
    require(link.delivered >= 0 && link.lost >= 0 && link.room >= 0, "rates are numbers");
  return true;
}

}  // namespace plantain
