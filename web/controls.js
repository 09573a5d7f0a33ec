import {getErrorMessage} from './api.js';
import {createElement, getElement} from './dom.js';
import {formatFragment, updateState} from './state.js';

const OBJECT_URL_LIFETIME_MS = 60000;

/**
 * A link to the current state with `changes`.
 * @param {string} text
 * @param {TextRecord} changes
 */
export function createStateLink(text, changes, className = '') {
  const link = createElement('a', className, text);
  link.href = formatFragment(changes);
  link.dataset.key = text;
  link.addEventListener('click', (event) => {
    if (event.ctrlKey || event.metaKey || event.shiftKey) return;
    event.preventDefault();
    updateState(changes);
  });
  return link;
}

/**
 * @param {string} text
 * @param {string} fileName
 * @param {() => Promise<Blob>} fetchFile
 */
export function createDownloadButton(text, fileName, fetchFile) {
  const button = createElement('button', 'download', text);
  const message =
      getElement('download-error');  // It outlives the button, which a refresh replaces.
  button.dataset.key = text;
  button.addEventListener('click', async () => {
    button.disabled = true;
    button.textContent = 'Downloading…';
    message.hidden = true;
    try {
      saveFile(fileName, await fetchFile());
    } catch (error) {
      message.textContent = `The download of ${fileName} failed: ${getErrorMessage(error)}`;
      message.hidden = false;
    }
    button.disabled = false;
    button.textContent = text;
  });
  return button;
}

/**
 * @param {string} fileName
 * @param {Blob} content
 */
function saveFile(fileName, content) {
  const link = createElement('a', '');
  link.href = URL.createObjectURL(content);
  link.download = fileName;
  link.click();
  setTimeout(() => URL.revokeObjectURL(link.href), OBJECT_URL_LIFETIME_MS);
}
