#include <fmt/format.h>

#include <cstdlib>

#include "common/input/text_file.hpp"
#include "fuzzer.hpp"

extern "C" int LLVMFuzzerInitialize(int* /*argc*/, char*** /*argv*/) {
  using namespace plantain;
  const char* folder = std::getenv("SEED_FOLDER");
  std::size_t count = 0;
  for (const Bytes& seed : seeds()) {
    require(decode(seed), "a seed is refused, so the fuzzer would not get past the first check");
    if (folder != nullptr) write_text_file(fmt::format("{}/seed-{}", folder, count++), to_text(seed));
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  plantain::decode({data, size});
  return 0;
}
