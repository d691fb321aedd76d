"""Lists that are fetched a page at a time."""

from collections.abc import Callable, Iterator
from typing import Any, Generic, Self, TypeVar

from .models import View, parse

T = TypeVar("T")

# Pages grow, so that the first items come quickly and a long list takes few calls.
FIRST_PAGE, LARGEST_PAGE = 32, 1000


class Pages(Generic[T]):
    """An iterator over every page of a list.

    `view` is what the least complete page so far covered, and None before the first. It tells how far
    to trust an empty list.
    """

    def __init__(self, model: type[T], name: str, fetch: Callable[[int, str | None], Any]) -> None:
        self.view: View | None = None
        self._model, self._name, self._fetch = model, name, fetch
        self._items: Iterator[T] = iter(())
        self._limit = FIRST_PAGE
        self._after: str | None = None

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> T:
        while (item := next(self._items, None)) is None:
            if self.view is not None and not self._after:
                raise StopIteration
            self._turn_page()
        return item

    def _turn_page(self) -> None:
        page = self._fetch(self._limit, self._after)
        view = parse(View, page)
        if self.view is None or view.connected < self.view.connected:
            self.view = view
        self._items = (parse(self._model, page | item) for item in page[self._name])  # with the page's View
        self._limit, self._after = min(4 * self._limit, LARGEST_PAGE), page.get("next")
