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
  constexpr std::size_t kBeforeFlags = 38;
  require(std::ranges::equal(body_of(again).first(kBeforeFlags), body_of(input).first(kBeforeFlags)),
          "the known fields have one encoding");
  require(encode_hello(decode_hello(again).value(), kKey) == again, "the known flags are kept");
  require(verify_hello(input, kKey) == std::ranges::equal(again, input), "only the signed bytes verify");
  return true;
}

}  // namespace plantain
