// An array whose copies share all that they have in common. A copy takes constant time, and a change to it,
// or finding how two differ, little more than a page for each place that changed. Only what no other copy
// holds is ever written to, so different threads may use different copies.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

namespace plantain {

template <typename T, std::size_t kPageSize>
class PagedArray {
 public:
  using Index = std::uint32_t;

  PagedArray() = default;
  explicit PagedArray(std::size_t size, const T& value = {}) { grow(size, value); }
  explicit PagedArray(std::span<const T> values) : PagedArray(values.size()) {
    for (std::size_t first = 0; first < size_; first += kPageSize)
      std::copy_n(&values[first], std::min(kPageSize, size_ - first), &edit(first));
  }

  std::size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  const T& operator[](std::size_t index) const { return pages_[index / kPageSize][index % kPageSize]; }

  // Valid until the array is next copied.
  T& edit(std::size_t index) {
    Page& page = unshare(own_slot(index / kPageSize));
    book_->pages[index / kPageSize] = page.data();
    return page[index % kPageSize];
  }
  void set(std::size_t index, const T& value) {
    if ((*this)[index] != value) edit(index) = value;
  }
  // `value` is the same each time.
  void grow(std::size_t size, const T& value = {}) {
    if (size <= size_) return;
    size_ = size;
    const auto blank = std::make_shared<Page>();
    blank->fill(value);
    Book& book = unshare(book_);
    while (book.pages.size() * kPageSize < size) {
      book.chapters.resize(book.pages.size() / kChapterSize + 1);
      book.pages.push_back(blank->data());
      own_slot(book.pages.size() - 1) = blank;
    }
  }

  // In the rest, all arrays have the same size.
  // Gives up each page that has changed since `before` for that of `other`, if they are equal.
  void share_changes(const PagedArray& before, const PagedArray& other) {
    for (std::size_t page = 0; page * kPageSize < size_; ++page) {
      const T* ours = pages_[page];
      if (ours != before.pages_[page] && std::equal(ours, ours + kPageSize, other.pages_[page]))
        take_page(page, other);
    }
  }
  // `indexes` are in order.
  void take_from(const PagedArray& other, std::span<const Index> indexes) {
    for (auto index = indexes.begin(); index != indexes.end();) {
      const std::size_t number = *index / kPageSize;
      Page page;
      std::copy_n(pages_[number], kPageSize, page.begin());
      for (; index != indexes.end() && *index / kPageSize == number; ++index)
        page[*index % kPageSize] = other[*index];
      if (std::equal(page.begin(), page.end(), other.pages_[number])) {
        take_page(number, other);
      } else {
        std::ranges::copy(page, &edit(number * kPageSize));
      }
    }
  }
  // In order.
  std::vector<Index> differences_from(const PagedArray& other) const {
    std::vector<Index> indexes;
    for (std::size_t first = 0; pages_ != other.pages_ && first < size_; first += kPageSize) {
      const T* ours = pages_[first / kPageSize];
      const T* theirs = other.pages_[first / kPageSize];
      for (std::size_t place = 0; ours != theirs && place < std::min(kPageSize, size_ - first); ++place) {
        if (ours[place] != theirs[place]) indexes.push_back(first + place);
      }
    }
    return indexes;
  }

  bool operator==(const PagedArray& other) const {
    return size_ == other.size_ && differences_from(other).empty();
  }

 private:
  // Pages are owned by chapters, so that a change need not count a reference to every page.
  static constexpr std::size_t kChapterSize = 16;
  using Page = std::array<T, kPageSize>;
  using Chapter = std::array<std::shared_ptr<Page>, kChapterSize>;
  struct Book {
    std::vector<const T*> pages;
    std::vector<std::shared_ptr<Chapter>> chapters;
  };

  template <typename Part>
  static Part& unshare(std::shared_ptr<Part>& part) {
    // Dropping the temporary owner orders our writes after the reads of a thread that has just let go.
    const bool is_ours = std::shared_ptr(part).use_count() == 2;
    if (!is_ours) part = part ? std::make_shared<Part>(*part) : std::make_shared<Part>();
    return *part;
  }
  std::shared_ptr<Page>& own_slot(std::size_t page) {
    Book& book = unshare(book_);
    pages_ = book.pages.data();
    return unshare(book.chapters[page / kChapterSize])[page % kChapterSize];
  }
  void take_page(std::size_t page, const PagedArray& other) {
    own_slot(page) = (*other.book_->chapters[page / kChapterSize])[page % kChapterSize];
    book_->pages[page] = other.pages_[page];
  }

  const T* const* pages_ = nullptr;  // The book's, which spares each look-up a load.
  std::size_t size_ = 0;
  std::shared_ptr<Book> book_;
};

}  // namespace plantain
