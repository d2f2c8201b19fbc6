#include "lab/emulation/conditions_file.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>

#include "common/base/file_descriptor.hpp"

namespace plantain {
namespace {

constexpr std::uint64_t kFormat = 0x02'444e4f43'4e4c50;  // "PLNCOND", version 2.

}  // namespace

struct ConditionsFile::Layout {
  std::uint64_t format;
  std::array<EmulatedLink, kPortSlots> links;
};

void ConditionsFile::Unmap::operator()(Layout* layout) const { munmap(layout, sizeof(Layout)); }

ConditionsFile::ConditionsFile(int descriptor) {
  void* memory = mmap(nullptr, sizeof(Layout), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  checked(memory == MAP_FAILED ? -1 : 0, "cannot map link conditions");
  layout_.reset(static_cast<Layout*>(memory));
}

ConditionsFile ConditionsFile::create(const std::filesystem::path& path) {
  const std::string what = "cannot create " + path.string();
  const FileDescriptor file(checked(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), what));
  // The mapping keeps the file open, and so locked, for as long as it lasts.
  if (flock(file.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK)
    throw std::runtime_error(path.string() + " is in use by another lab; choose another folder");
  checked(ftruncate(file.get(), 0), what);
  checked(ftruncate(file.get(), sizeof(Layout)), what);
  ConditionsFile conditions(file.get());
  conditions.layout_->format = kFormat;
  return conditions;
}

ConditionsFile ConditionsFile::open(const std::filesystem::path& path) {
  const FileDescriptor file(
      checked(::open(path.c_str(), O_RDWR | O_CLOEXEC), "cannot open " + path.string()));
  ConditionsFile conditions(file.get());
  if (std::filesystem::file_size(path) != sizeof(Layout) || conditions.layout_->format != kFormat) {
    throw std::runtime_error(path.string() + " is not a file of link conditions of this version");
  }
  return conditions;
}

EmulatedLink& ConditionsFile::link(PortNumber port) const { return layout_->links[raw(port)]; }

}  // namespace plantain
