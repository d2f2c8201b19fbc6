// A trace file is mostly its 32 KiB buffer, so an input gives only the start, and the rest is zero.
#include <fmt/format.h>
#include <sys/mman.h>

#include "fuzzer.hpp"
#include "lab/trace/router_trace.hpp"
#include "samples.hpp"
#include "support/scratch_folder.hpp"

namespace plantain {

std::vector<Bytes> seeds() {
  const ScratchFolder folder;
  VisitWriter writer(folder.path(), RouterId{1});
  writer.record({.packet = 1, .out = PortNumber{1}, .stamped_out = true}, sample_path_id());
  writer.record({.packet = 2, .in = PortNumber{1}});
  std::string start(256, '\0');
  std::ifstream(std::filesystem::directory_iterator(folder.path())->path()).read(start.data(), start.size());
  return {to_bytes(start)};
}

bool decode(ByteView input) {
  const FileDescriptor file(checked(::memfd_create("trace", 0), "memfd_create"));
  checked(::write(file.get(), input.data(), input.size()), "write");
  checked(::ftruncate(file.get(), 32 * 1024 + input.size()), "ftruncate");
  try {
    const LogFile log(fmt::format("/proc/self/fd/{}", file.get()));
    return for_each_visit(log.view(), [](const Visit&, ByteView path_id) { decode_path_id(path_id); }) &&
           log.view().complete;
  } catch (const std::runtime_error&) {
    return false;
  }
}

}  // namespace plantain
