// Strings enter the page only as text nodes and attribute values, never as markup.

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} id */
export function getControl(id) {
  return /** @type {HTMLInputElement|HTMLSelectElement} */ (getElement(id));
}

/** @param {string[]} ids */
export function readControls(ids) {
  return Object.fromEntries(ids.map((id) => [id, getControl(id).value.trim()]));
}

/** @param {TextRecord} values By element id. */
export function fillControls(values) {
  for (const [id, value] of Object.entries(values)) {
    if (getControl(id).value !== value) getControl(id).value = value;
  }
}

/**
 * @param {string} formId
 * @param {() => void} handleSubmit
 */
export function addSubmitListener(formId, handleSubmit) {
  getElement(formId).addEventListener('submit', (event) => {
    event.preventDefault();
    handleSubmit();
  });
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 * @param {...Content} children
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * @param {string} colorClass
 * @param {string} text
 */
export function createMarker(colorClass, text) {
  return createElement('span', `marker ${colorClass}`, text);
}

/** @param {...Content} children */
export function createNote(...children) {
  return createElement('p', 'note', ...children);
}

/** @param {{name: string, label: string}[]} colorClasses */
export function createLegend(colorClasses) {
  const markers = colorClasses.map(({name, label}) => createMarker(name, label));
  return createElement('p', 'legend note', ...markers);
}

/** @param {...Content} children */
export function createScrollArea(...children) {
  return createElement('div', 'scroll', ...children);
}

/**
 * A scroll area that wraps the rows of `table` while they exceed its width, so that neither its
 * edge nor another column hides a part of a value.
 * @param {HTMLElement} table
 */
export function fitTable(table) {
  const area = createScrollArea(table);
  let fittedWidth = 0;
  const observer = new ResizeObserver((_, self) => {
    if (!area.isConnected) return self.disconnect();
    if (area.offsetWidth === fittedWidth) return;
    fittedWidth = area.offsetWidth;
    // A change of size inside this callback would be reported as an observer loop.
    requestAnimationFrame(() => {
      table.classList.remove('wrapped');
      table.classList.toggle('wrapped', area.scrollWidth > area.clientWidth);
    });
  });
  observer.observe(area);
  return area;
}

/**
 * @param {string[]} headings
 * @param {Content[][]} rows
 * @param {number[]} numberColumns The indexes of the right-aligned columns.
 */
export function createTable(headings, rows, numberColumns = []) {
  /** @type {(tag: 'th'|'td', cells: Content[]) => HTMLElement} */
  const createRow = (tag, cells) => {
    const row = createElement('tr', '');
    for (const [index, cell] of cells.entries()) {
      const element = createElement(tag, numberColumns.includes(index) ? 'number' : '', cell);
      element.dataset.heading = headings[index];
      row.append(element);
    }
    return row;
  };
  const head = createElement('thead', '', createRow('th', headings));
  const body = createElement('tbody', '', ...rows.map((cells) => createRow('td', cells)));
  return createElement('table', '', head, body);
}

/**
 * A part of a horizontal track. `begin` and `end` are in [0, 1].
 * @param {string} colorClass
 * @param {number} begin
 * @param {number} end
 */
export function createSegment(colorClass, begin, end) {
  const segment = createElement('div', colorClass);
  segment.style.left = `${100 * begin}%`;
  segment.style.width = `${100 * (end - begin)}%`;
  return segment;
}
