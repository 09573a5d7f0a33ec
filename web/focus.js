const KEY_STEPS = new Map([
  ['ArrowLeft', -1],
  ['ArrowUp', -1],
  ['ArrowRight', 1],
  ['ArrowDown', 1],
  ['Home', -Infinity],
  ['End', Infinity],
]);

/**
 * @param {number} index
 * @param {number} count
 */
export function clampIndex(index, count) {
  return Math.max(0, Math.min(index, count - 1));
}

/**
 * @param {HTMLElement} element
 * @param {(step: number) => void} handleStep
 */
export function addArrowKeyListener(element, handleStep) {
  element.addEventListener('keydown', (event) => {
    const step = KEY_STEPS.get(event.key);
    if (step === undefined || event.altKey || event.metaKey) return;
    event.preventDefault();
    handleStep(step);
  });
}

/**
 * Gives `items` one tab stop. Arrow keys move the focus; a click, Enter or Space selects.
 * @param {HTMLElement[]} items
 * @param {string[]} keys Identify the items across renderings.
 * @param {number} selectedIndex -1 for none.
 * @param {(index: number) => void} selectItem
 */
export function makeSelectable(items, keys, selectedIndex, selectItem) {
  /** @param {number} tabStopIndex */
  const setTabStop = (tabStopIndex) => {
    for (const [index, item] of items.entries()) item.tabIndex = index === tabStopIndex ? 0 : -1;
  };
  setTabStop(Math.max(selectedIndex, 0));
  for (const [index, item] of items.entries()) {
    item.dataset.key = keys[index];
    item.setAttribute('aria-current', String(index === selectedIndex));
    item.addEventListener('focus', () => setTabStop(index));
    item.addEventListener('click', () => selectItem(index));
    item.addEventListener('keydown', (event) => {
      if (event.key !== 'Enter' && event.key !== ' ') return;
      event.preventDefault();
      selectItem(index);
    });
    addArrowKeyListener(item, (step) => items[clampIndex(index + step, items.length)].focus());
  }
}

/**
 * Keeps scroll positions, and moves the focus to the new element with the same `data-key`.
 * @param {HTMLElement} container
 * @param {Content[]} content
 */
export function replaceContent(container, content) {
  const focused = /** @type {HTMLElement} */ (document.activeElement);
  const hadFocus = container.contains(focused);
  const listScrollAreas = () => [...container.querySelectorAll('.scroll')];
  const positions = listScrollAreas().map((area) => ({left: area.scrollLeft, top: area.scrollTop}));
  container.replaceChildren(...content);
  listScrollAreas().forEach((area, index) => area.scrollTo(positions[index]));
  if (!hadFocus) return;
  /** @type {NodeListOf<HTMLElement>} */
  const candidates = container.querySelectorAll('[data-key]');
  const successor = [...candidates].find(({dataset}) => dataset.key === focused.dataset.key);
  // Without a successor, the container holds the focus and the key until the next rendering.
  container.tabIndex = -1;
  container.dataset.key = focused.dataset.key ?? '';
  (successor ?? container).focus({preventScroll: true});
}
