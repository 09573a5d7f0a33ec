import {ConnectionError, getErrorMessage, hasStatus, HTTP_BAD_REQUEST} from './api.js';
import {createElement, createNote, getElement} from './dom.js';
import {replaceContent} from './focus.js';

let generation = 0;

/** Makes each panel discard its data at its next setSelection. */
export function invalidatePanels() {
  ++generation;
}

/** @param {unknown} selection */
function formatSelectionKey(selection) {
  return JSON.stringify([generation, selection]);
}

/**
 * The elements that show one response. They never show the data of an earlier selection.
 * @template Data
 */
export class Panel {
  selectionKey_ = '';
  renderedFragment_ = '';
  /** @type {string|null} */
  revision_ = null;
  /** @type {AbortController|null} */
  pendingRequest_ = null;
  /** @type {Data|null} */
  data = null;

  /**
   * @param {Record<string, (data: Data) => Content[]>} renderers By element id.
   * @param {Panel<any>[]} dependents Need this panel's data, and share its loading and error
   *     states.
   */
  constructor(renderers, dependents = []) {
    this.renderers_ = renderers;
    this.dependents_ = dependents;
  }

  /** @param {unknown} selection The request's inputs. A change shows the loading state. */
  setSelection(selection) {
    if (this.hasSelection(selection)) {
      this.renderIfStateChanged();
    } else {
      this.amendSelection(selection);
      this.replaceData_(() => createNote('Loading…'), true);
    }
  }

  /** @param {unknown} selection */
  hasSelection(selection) {
    return this.selectionKey_ === formatSelectionKey(selection);
  }

  /** @param {unknown} selection Selects the same data as the current one. */
  amendSelection(selection) {
    this.selectionKey_ = formatSelectionKey(selection);
  }

  /**
   * Does nothing while a request is pending, or if `revision` is loaded already.
   * @param {(signal: AbortSignal) => Promise<Data>} fetchData
   */
  async loadData(fetchData, revision = '') {
    if (this.pendingRequest_ || revision === this.revision_) return;
    this.pendingRequest_ = new AbortController();
    this.revision_ = revision;
    const {signal} = this.pendingRequest_;
    try {
      const data = await fetchData(signal);
      if (signal.aborted) return;
      this.pendingRequest_ = null;
      if (this.data !== null && JSON.stringify(data) === JSON.stringify(this.data)) return;
      this.data = data;
      this.renderData_();
    } catch (error) {
      if (signal.aborted) return;
      this.pendingRequest_ = null;
      this.showError(error);
      // The next refresh repeats any request that can still succeed.
      this.revision_ = hasStatus(error, HTTP_BAD_REQUEST) ? revision : null;
    }
  }

  renderIfStateChanged() {
    if (this.renderedFragment_ !== location.hash) this.renderData_();
  }

  renderData_() {
    const {data} = this;
    this.renderedFragment_ = location.hash;
    if (data !== null) this.fillElements_((id) => this.renderers_[id](data));
  }

  /**
   * Keeps the data after a ConnectionError, because the banner then states its age.
   * @param {unknown} error
   */
  showError(error) {
    if (error instanceof ConnectionError && this.data !== null) return;
    this.replaceData_(() => createElement('p', 'danger', getErrorMessage(error)), false);
  }

  /**
   * @param {() => Content} createMessage
   * @param {boolean} isLoading
   */
  replaceData_(createMessage, isLoading) {
    this.pendingRequest_?.abort();
    this.pendingRequest_ = this.revision_ = this.data = null;
    this.fillElements_(() => [createMessage()], isLoading);
    for (const panel of this.dependents_) panel.replaceData_(createMessage, isLoading);
  }

  /** @param {(id: string) => Content[]} createContent */
  fillElements_(createContent, isLoading = false) {
    for (const id of Object.keys(this.renderers_)) {
      getElement(id).setAttribute('aria-busy', String(isLoading));
      replaceContent(getElement(id), createContent(id));
    }
  }
}
