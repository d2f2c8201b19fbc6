#include <algorithm>

#include "core/wire/datagram.hpp"
#include "core/wire/hello.hpp"
#include "fuzzer.hpp"

namespace plantain {
namespace {

constexpr SharedKey kKey{KeyId{1}, {7}};

}  // namespace

std::vector<Bytes> seeds() {
  return {encode_hello({HelloStage::kOffer, {RouterId{1}, PortNumber{2}, 3}, PortNumber{4}, 0, 1500}, kKey),
          encode_hello({HelloStage::kAnswer, {RouterId{5}, PortNumber{4}, 6}, PortNumber{2}, 3, 9000}, kKey)};
}

bool decode(ByteView input) {
  if (!read_header(input)) return false;
  const auto hello = decode_hello(input);
  if (!hello) return false;
  const Bytes again = encode_hello(*hello, kKey);
  require(std::ranges::equal(body_of(again), body_of(input).first(body_of(again).size())),
          "the known fields have one encoding");
  require(verify_hello(input, kKey) == std::ranges::equal(again, input), "only the signed bytes verify");
  return true;
}

}  // namespace plantain
