export DJANGO_SETTINGS_MODULE=settings PYTHONPATH=.
django-admin makemigrations shop --verbosity 0
django-admin migrate
django-admin createcachetable
django-admin shell --verbosity 0 --command 'Order.objects.create(customer=Customer.objects.create(), price=9, placed_at="2023-01-01T00:00Z")'
mv shop/later_models.py shop/models.py
django-admin makemigrations shop --name later --noinput --verbosity 0
django-admin migrate
python queries.py
django-admin inspectdb
django-admin dumpdata --natural-foreign --exclude contenttypes --exclude auth.permission --output data.json
django-admin flush --noinput
django-admin loaddata data.json
django-admin migrate shop 0001
django-admin inspectdb shop_customer shop_order
for application in shop admin flatpages redirects sites sessions auth contenttypes; do
	django-admin migrate "$application" zero
done
django-admin inspectdb
django-admin migrate
