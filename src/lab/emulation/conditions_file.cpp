#include "lab/emulation/conditions_file.hpp"

#include <fcntl.h>
#include <sys/mman.h>

#include <atomic>

#include "common/base/file_descriptor.hpp"

namespace plantain {
namespace {

constexpr std::uint64_t kFormat = 0x01'444e4f43'4e4c50;  // "PLNCOND", version 1.
constexpr auto kRelaxed = std::memory_order_relaxed;

// All zeros is a clean link. Fields change one by one, which is no worse than two events in a row.
struct Slot {
  std::atomic<Duration::rep> delay;
  std::atomic<float> loss;
  std::atomic<float> duplicate;
  std::atomic<float> reorder;
  std::atomic<std::uint32_t> max_datagram;
  std::atomic<bool> cut;
  std::atomic<bool> dark;
};

}  // namespace

struct ConditionsFile::Layout {
  std::uint64_t format;
  std::array<Slot, kPortSlots> slots;
};

void ConditionsFile::Unmap::operator()(Layout* layout) const { munmap(layout, sizeof(Layout)); }

ConditionsFile::ConditionsFile(int descriptor) {
  void* memory = mmap(nullptr, sizeof(Layout), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  checked(memory == MAP_FAILED ? -1 : 0, "cannot map link conditions");
  layout_.reset(static_cast<Layout*>(memory));
}

ConditionsFile ConditionsFile::create(const std::filesystem::path& path) {
  const std::string what = "cannot create " + path.string();
  const FileDescriptor file(
      checked(::open(path.c_str(), O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC, 0600), what));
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

LinkConditions ConditionsFile::get(PortNumber port) const {
  const Slot& slot = layout_->slots[raw(port)];
  return {.delay = Duration(slot.delay.load(kRelaxed)),
          .impairment = {slot.loss.load(kRelaxed), slot.duplicate.load(kRelaxed), slot.reorder.load(kRelaxed),
                         slot.max_datagram.load(kRelaxed)},
          .cut = slot.cut.load(kRelaxed),
          .carrier = !slot.dark.load(kRelaxed)};
}

void ConditionsFile::set(PortNumber port, const LinkConditions& conditions) {
  Slot& slot = layout_->slots[raw(port)];
  slot.delay = conditions.delay.count();
  slot.loss = conditions.impairment.loss;
  slot.duplicate = conditions.impairment.duplicate;
  slot.reorder = conditions.impairment.reorder;
  slot.max_datagram = conditions.impairment.max_datagram;
  slot.cut = conditions.cut;
  slot.dark = !conditions.carrier;
}

}  // namespace plantain
