<!-- From Android 12 on, allowBackup does not stop a transfer to another phone. The WebView's storage has drafts. -->
<data-extraction-rules>
  <cloud-backup><exclude domain="root" path="." /></cloud-backup>
  <device-transfer><exclude domain="root" path="." /></device-transfer>
</data-extraction-rules>
